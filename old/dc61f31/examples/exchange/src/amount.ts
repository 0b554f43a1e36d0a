/** A whole amount of any size: a number while that is exact, and its decimal digits beyond. So JSON holds each as it is. */
export type Amount = number | `${bigint}`;

export function add(amount: Amount, more: Amount | bigint): Amount {
  if (typeof amount === "number" && typeof more === "number" && Number.isSafeInteger(amount + more))
    return amount + more;
  const sum = BigInt(amount) + BigInt(more);
  return sum <= Number.MAX_SAFE_INTEGER ? Number(sum) : `${sum}`;
}
