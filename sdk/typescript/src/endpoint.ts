/** Separates a gateway's URL from its secrets. No error message here contains an argument's value. */

import { decodePercentEscapes } from "./platform.js";

const URL_PATTERN = /^(https?:\/\/)(?:([^/?#]*)@)?((?:\[[\w:.%]+\]|[^\s/?#@:[\]]+)(?::\d{1,5})?(?:\/[^\s?#@]*)?)$/i;
const HEADER_NAME_PATTERN = /^[\w!#$%&'*+.^`|~-]+$/;
const HEADER_VALUE_PATTERN = /^[\t -~]*$/;

export type HeaderValues = Record<string, string> | Iterable<[string, string]>;

export interface Endpoint {
  /** It has no user, password or trailing slash. */
  url: string;
  headers: Record<string, string>;
}

export function parseEndpoint(url: string, token: string, extraHeaders: HeaderValues): Endpoint {
  const [, scheme, userInfo, location] = URL_PATTERN.exec(url) ?? [];
  if (!location) {
    throw new RangeError("url must be http[s]://[USER:PASSWORD@]HOST[:PORT][/PATH], with a percent-encoded password");
  }
  const pairs = Symbol.iterator in extraHeaders ? [...extraHeaders] : Object.entries(extraHeaders);
  const headers = Object.fromEntries(pairs.map(([name, value]) => [name.toLowerCase(), value.trim()]));
  if (userInfo) {
    if (headers.authorization) throw new RangeError("url has a user, so headers must not have Authorization");
    const credentials = decodePercentEscapes(userInfo.includes(":") ? userInfo : `${userInfo}:`);
    headers.authorization = `Basic ${Buffer.from(credentials).toString("base64")}`;
  }
  if (token && headers.authorization) headers["mojave-token"] = token.trim();
  else if (token) headers.authorization = `Bearer ${token.trim()}`;
  for (const [name, value] of Object.entries(headers)) {
    if (!HEADER_NAME_PATTERN.test(name)) throw new RangeError("a name in headers is not an HTTP header name");
    if (!HEADER_VALUE_PATTERN.test(value)) throw new RangeError(`the value of header ${name} must be printable ASCII`);
  }
  return { url: scheme + location.replace(/\/+$/, ""), headers };
}
