import type { Shared } from "./connection.js";
import { type ErrorCode, TagalongError } from "./error.js";

/** Makes an HTTP request of a node: a POST if there is a body. A refused token is renewed once. Rejects with a TagalongError. */
export async function fetchJson<T>(
  { tokens }: Shared,
  url: string,
  token: string,
  signal: AbortSignal,
  body?: unknown,
): Promise<Partial<T>> {
  try {
    return await fetchOnce(url, token, signal, body);
  } catch (error) {
    if ((error as TagalongError).code !== "unauthenticated") throw error;
    const renewed = await tokens.replace(token);
    if (renewed === token) throw error;
    return fetchOnce(url, renewed, signal, body);
  }
}

async function fetchOnce<T>(url: string, token: string, signal: AbortSignal, body: unknown): Promise<Partial<T>> {
  let answer: Partial<T> & { code?: ErrorCode; detail?: string };
  try {
    const response = await fetch(url, {
      ...(body === undefined ? {} : { method: "POST", body: JSON.stringify(body) }),
      headers: { Authorization: `Bearer ${token}` },
      redirect: "manual", // or the token could go on to another host
      signal,
    });
    if (response.type === "opaqueredirect" || Math.floor(response.status / 100) === 3) {
      throw `it redirects to ${response.headers.get("Location") ?? "another address"}, and redirects are not followed`;
    }
    answer = (await response.json()) ?? {};
  } catch (error) {
    throw new TagalongError("unavailable", `no answer from ${new URL(url).origin}: ${(error as Error).cause ?? error}`);
  }
  if (answer.code) throw new TagalongError(answer.code, answer.detail ?? answer.code);
  return answer;
}
