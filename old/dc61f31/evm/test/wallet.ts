import type { Address, Hex, LocalAccount, TransactionSerializableEIP1559 } from "viem";
import { generatePrivateKey, mnemonicToAccount, privateKeyToAccount } from "viem/accounts";
import { localhost } from "viem/chains";

export const MNEMONIC = "test test test test test test test test test test test junk";

export const funded = (addressIndex: number): LocalAccount => mnemonicToAccount(MNEMONIC, { addressIndex });
export const unfunded = (): LocalAccount => privateKeyToAccount(generatePrivateKey());

/** Signs a payment of one wei. */
export function payment(
  from: LocalAccount,
  to: Address,
  nonce: number,
  changes: Partial<TransactionSerializableEIP1559> = {},
): Promise<Hex> {
  const terms = { type: "eip1559", chainId: localhost.id, gas: 21_000n, maxFeePerGas: 2_000_000_000n } as const;
  return from.signTransaction({ ...terms, to, nonce, value: 1n, ...changes });
}

export class Refusal extends Error {
  code?: number;
  data?: unknown;
}

export interface Answer<T = unknown> {
  id: unknown;
  result: T;
  error?: { code: number; message: string };
}

export async function post<T = Answer>(url: string, body: string): Promise<T> {
  return (await (await fetch(url, { method: "POST", body })).json()) as T;
}

export async function call<T = unknown>(url: string, method: string, ...params: unknown[]): Promise<T> {
  const { result, error } = await post<Answer<T>>(url, JSON.stringify({ jsonrpc: "2.0", id: 1, method, params }));
  if (error) throw Object.assign(new Refusal(error.message), error);
  return result;
}

export const range = (count: number, first = 0): number[] => Array.from({ length: count }, (_, n) => first + n);

/** Signs the making of a contract that gets one wei, stores 7 at 0, logs once, and has the code `0x00`. */
export function creation(from: LocalAccount, nonce: number): Promise<Hex> {
  const data = "0x600760005560006000a060016000f3";
  return payment(from, from.address, nonce, { to: null, data, gas: 200_000n, maxPriorityFeePerGas: 5n });
}
