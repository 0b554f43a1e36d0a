/** Each read of the chain that the adapter offers, as a question about the block that has the sender's first `creation`. */

import { getContractAddress, type Hex, keccak256, toHex } from "viem";

import type { Block } from "./engine.js";
import { creation, funded, post } from "./wallet.js";

export const SENDER = funded(0);
export const FIRST = await creation(SENDER, 0);
export const CONTRACT = getContractAddress({ from: SENDER.address, nonce: 0n });
const HASH = keccak256(FIRST);
const GIVES_BALANCE = { data: `0x73${CONTRACT.slice(2)}3160005260206000f3` };

/** What a read is about. That decides what it may say of a block that is old or gone. */
export type Kind = "state" | "block" | "range" | "head";
export type Verdict = "right" | "null" | "error";
type Row = [kind: Kind, method: string, params: unknown[], expected: unknown];

function rows({ hash, number }: Block): Row[] {
  const place = { blockHash: hash, blockNumber: number };
  const [transaction, receipt] = [
    { ...place, hash: HASH },
    { ...place, transactionHash: HASH },
  ];
  const [word, some] = [(value: number) => toHex(value, { size: 32 }), /^0x/];
  const ofState = (name: unknown): Row[] => [
    ["state", "eth_call", [GIVES_BALANCE, name], word(1)],
    ["state", "eth_createAccessList", [GIVES_BALANCE, name], { gasUsed: some }],
    ["state", "eth_estimateGas", [GIVES_BALANCE, name], some],
    ["state", "eth_getBalance", [CONTRACT, name], "0x1"],
    ["state", "eth_getCode", [CONTRACT, name], "0x00"],
    ["state", "eth_getProof", [CONTRACT, ["0x0"], name], { balance: "0x1", storageProof: [{ value: "0x7" }] }],
    ["state", "eth_getStorageAt", [CONTRACT, "0x0", name], word(7)],
    ["state", "eth_getTransactionCount", [SENDER.address, name], "0x1"],
  ];
  return [
    ...[number, hash, { blockHash: hash }].flatMap(ofState),
    ["block", "eth_getBlockByHash", [hash, false], { hash, transactions: [HASH] }],
    ["block", "eth_getBlockByNumber", [number, true], { hash, transactions: [transaction] }],
    ["block", "eth_getBlockReceipts", [hash], [receipt]],
    ["block", "eth_getBlockReceipts", [number], [receipt]],
    ["block", "eth_getBlockTransactionCountByHash", [hash], "0x1"],
    ["block", "eth_getBlockTransactionCountByNumber", [number], "0x1"],
    ["block", "eth_getTransactionByBlockHashAndIndex", [hash, "0x0"], transaction],
    ["block", "eth_getTransactionByBlockNumberAndIndex", [number, "0x0"], transaction],
    ["block", "eth_getTransactionByHash", [HASH], transaction],
    ["block", "eth_getTransactionReceipt", [HASH], receipt],
    ["range", "eth_feeHistory", ["0x1", number, [100]], { oldestBlock: number, reward: [["0x5"]] }],
    ["range", "eth_getLogs", [{ blockHash: hash }], [receipt]],
    ["range", "eth_getLogs", [{ fromBlock: "0x0", toBlock: number }], [receipt]],
    ["head", "eth_blobBaseFee", [], "0x1"],
    ["head", "eth_blockNumber", [], (head: Hex) => Number(head) >= Number(number)],
    ["head", "eth_config", [], { current: { chainId: "0x539" } }],
    ["head", "eth_gasPrice", [], some],
    ["head", "eth_getCode", [CONTRACT, "latest"], "0x00"],
    ["head", "eth_getLogs", [{ fromBlock: "0x0" }], [receipt]],
    ["head", "eth_getTransactionCount", [SENDER.address, "pending"], /^0x[1-9]/],
    ["head", "eth_maxPriorityFeePerGas", [], some],
    ["head", "eth_newFilter", [{}], some],
  ];
}

/** Objects may have more fields than expected. */
function fits(actual: unknown, expected: unknown): boolean {
  if (expected instanceof RegExp) return typeof actual === "string" && expected.test(actual);
  if (typeof expected === "function") return (expected as (actual: unknown) => boolean)(actual);
  if (!(expected instanceof Object && actual instanceof Object)) return actual === expected;
  const field = (of: object, name: string): unknown => Reflect.get(of, name);
  return Object.getOwnPropertyNames(expected).every((name) => fits(field(actual, name), field(expected, name)));
}

/** Makes the reads for which `allowed` has verdicts, and describes each that gets another. */
export async function misreads(
  url: string,
  block: Block,
  allowed: (kind: Kind, isByNumber: boolean) => Verdict[] | undefined,
): Promise<string[]> {
  const read = async ([kind, method, params, expected]: Row) => {
    const verdicts = allowed(kind, JSON.stringify(params).includes(`"${block.number}"`));
    if (!verdicts) return [];
    const answer = await post(url, JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }));
    const verdict = answer.error ? "error" : answer.result === null ? "null" : fits(answer.result, expected) && "right";
    return verdict && verdicts.includes(verdict) ? [] : [`${method} ${JSON.stringify([params, answer]).slice(0, 400)}`];
  };
  return (await Promise.all(rows(block).map(read))).flat();
}
