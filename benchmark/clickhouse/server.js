// Usage: server.js DATA_DIRECTORY PORT. Runs the body of each HTTP request as SQL in an embedded ClickHouse.

import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Session } from "chdb";

/** One thread per query, and the SQL standard's NULLs, names and set operations. */
const SETTINGS = `SET max_threads = 1, join_use_nulls = 1, group_by_use_nulls = 1, data_type_default_nullable = 1,
  cast_keep_nullable = 1, prefer_column_name_to_alias = 1, intersect_default_mode = 'DISTINCT'`;

const [dataDirectory, port] = process.argv.slice(2);
/** @type {Session[]} */
const idleSessions = [];

/** @returns {Session} */
function openSession() {
  const session = new Session(dataDirectory);
  session.query(SETTINGS);
  return session;
}

createServer({ keepAliveTimeout: 0 }, async (request, response) => {
  const session = idleSessions.pop() ?? openSession();
  try {
    response.end((await session.queryAsync(await text(request), { format: "JSONCompact" })).text());
  } catch (error) {
    response.writeHead(400).end(String(error));
  }
  idleSessions.push(session);
}).listen(Number(port), "127.0.0.1", () => console.log("ready"));
