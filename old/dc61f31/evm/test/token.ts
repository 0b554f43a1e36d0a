import { type Hex, parseAbi } from "viem";
import solc from "solc";

const SOURCE = `
contract Token {
  mapping(address => uint256) public balanceOf;
  event Transfer(address indexed from, address indexed to, uint256 value);

  constructor() {
    balanceOf[msg.sender] = 1000;
    emit Transfer(address(0), msg.sender, 1000);
  }

  function transfer(address to, uint256 value) external returns (bool) {
    require(balanceOf[msg.sender] >= value, "too few tokens");
    balanceOf[msg.sender] -= value;
    balanceOf[to] += value;
    emit Transfer(msg.sender, to, value);
    return true;
  }
}`;

const input = {
  language: "Solidity",
  sources: { source: { content: SOURCE } },
  settings: { evmVersion: "osaka", outputSelection: { source: { Token: ["evm.bytecode.object"] } } },
};
const output = JSON.parse((solc.compile as (input: string) => string)(JSON.stringify(input))) as {
  contracts: { source: { Token: { evm: { bytecode: { object: string } } } } };
};

export const bytecode: Hex = `0x${output.contracts.source.Token.evm.bytecode.object}`;
export const abi = parseAbi([
  "function balanceOf(address) view returns (uint256)",
  "function transfer(address to, uint256 value) returns (bool)",
  "event Transfer(address indexed from, address indexed to, uint256 value)",
]);
