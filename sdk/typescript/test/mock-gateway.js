// A scripted gateway.

import { once } from "node:events";
import { createServer } from "node:http";
import { json } from "node:stream/consumers";
import { Ledger } from "mojave-ledger";
import { network, vectors } from "./vectors.js";

export const buildError = (code) => ({ error: { code, message: "scripted", retry_after_ms: 1 } });
export const buildSubject = (target, network_id = network.id) => ({ subject: { network_id, target } });

/**
 * A step is a list of results, a proxy's HTTP status, a function from the target to the status, body and headers,
 * an object whose `listLines` yields the results of a stream by index, or null to close the connection. The last step repeats.
 */
export async function startGateway(context, script, options) {
  const gateway = { received: [], connectStatuses: [] };
  const server = createServer(async (request, response) => {
    const sendJson = (status, body, headers) => response.writeHead(status, headers).end(JSON.stringify(body));
    gateway.lastHeaders = request.headers;
    if (request.url === "/v1/network")
      return sendJson(gateway.connectStatuses.shift() ?? 200, { genesis: vectors.genesis, ...gateway.networkFields });
    const requests = request.method === "POST" && (await json(request)).requests;
    if (requests) gateway.received.push(requests);
    const step = script.length > 1 ? script.shift() : script[0];
    if (step === null) return response.destroy();
    if (typeof step === "number") return response.writeHead(step).end("proxy error");
    if (typeof step === "function") return sendJson(...step(request.url));
    if (step.listLines) {
      response.writeHead(200, { "content-type": step.contentType ?? "application/x-ndjson" });
      for await (const line of step.listLines(requests)) {
        const [indexes, results] = [Object.keys(line).map(Number), Object.values(line)];
        response.write(`${JSON.stringify({ indexes, results, certificates: [vectors.certificate] })}\n`);
      }
      return response.end();
    }
    sendJson(200, { results: step, certificates: [vectors.certificate] });
  });
  // A test that signs for over 5 s would otherwise lose its idle connection, and count the resent calls.
  server.keepAliveTimeout = 0;
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close().closeAllConnections());
  gateway.url = `http://127.0.0.1:${server.address().port}`;
  gateway.ledger = await Ledger.connect(gateway.url, network.id, options);
  return gateway;
}
