import { type Hex, parseAbi } from "viem";
import solc from "solc";

const SOURCE = `
contract Token {
  mapping(address => uint256) public balanceOf;
  mapping(address => mapping(address => uint256)) public allowance;
  event Transfer(address indexed from, address indexed to, uint256 value);

  constructor() {
    balanceOf[msg.sender] = 1000;
    emit Transfer(address(0), msg.sender, 1000);
  }

  function transfer(address to, uint256 value) external returns (bool) {
    return move(msg.sender, to, value);
  }

  function approve(address spender, uint256 value) external {
    allowance[msg.sender][spender] = value;
  }

  function transferFrom(address from, address to, uint256 value) external returns (bool) {
    require(allowance[from][msg.sender] >= value, "not approved");
    allowance[from][msg.sender] -= value;
    return move(from, to, value);
  }

  function move(address from, address to, uint256 value) private returns (bool) {
    require(balanceOf[from] >= value, "too few tokens");
    balanceOf[from] -= value;
    balanceOf[to] += value;
    emit Transfer(from, to, value);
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
  "function approve(address spender, uint256 value)",
  "function transferFrom(address from, address to, uint256 value) returns (bool)",
  "event Transfer(address indexed from, address indexed to, uint256 value)",
]);
