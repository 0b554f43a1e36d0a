/** Compiles the contract for withdrawals. To renew `withdrawals.hex`, run this file and save what it prints. */

import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";

import { ROOT } from "@tidewater/testing";
import solc from "solc";
import type { Abi } from "viem";

export const FOLDER = `${ROOT}evm/adapter/src/withdrawals`;

const input = {
  language: "Solidity",
  sources: { source: { content: readFileSync(`${FOLDER}/Withdrawals.sol`, "utf8") } },
  settings: {
    evmVersion: "osaka",
    optimizer: { enabled: true },
    metadata: { appendCBOR: false },
    outputSelection: { source: { Withdrawals: ["abi", "evm.deployedBytecode.object"] } },
  },
};
const output = JSON.parse((solc.compile as (input: string) => string)(JSON.stringify(input))) as {
  contracts: { source: { Withdrawals: { abi: Abi; evm: { deployedBytecode: { object: string } } } } };
};

export const { abi } = output.contracts.source.Withdrawals;
export const compiled = output.contracts.source.Withdrawals.evm.deployedBytecode.object;
if (process.argv[1] === fileURLToPath(import.meta.url)) console.log(compiled);
