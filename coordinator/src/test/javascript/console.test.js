// Drives the console in a browser. MonitoringTest starts the cluster, and creates the table `parcels`.

/** @import { Page } from "playwright-core" */
/** @import { ClusterOverview } from "../../main/resources/gangway/coordinator/console/types.js" */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { after, afterEach, test } from "node:test";
import { chromium } from "playwright-core";

const MARKUP_TEAM = `<img src=x> a/b & "é"`;
const MARKUP_SQL = "SELECT pg_sleep(600), '</pre><img src=x>' FROM parcels";

/** @type {{ name: string, pid: number, http_port: number }[]} */
const nodes = JSON.parse(readFileSync(`${process.env.CLUSTER_DIRECTORY}/cluster.json`, "utf8")).nodes;
const nodesByName = Object.fromEntries(nodes.map((node) => [node.name, node]));
const browser = await chromium.launch({ executablePath: process.env.GANGWAY_BROWSER });
/** @type {Error[]} */
const scriptErrors = [];

after(() => browser.close());
afterEach(async () => {
  await Promise.all(browser.contexts().map((context) => context.close()));
  assert.deepEqual(scriptErrors.splice(0), []);
});

/**
 * Sends a request to the coordinator that the browser does not use.
 *
 * @param {string} user
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 */
async function sendRequest(user, method, path, body) {
  const response = await fetch(`http://127.0.0.1:${nodesByName["coordinator-1"].http_port}${path}`, {
    method,
    headers: { Authorization: `Basic ${Buffer.from(`${user}:`).toString("base64")}` },
    body: JSON.stringify(body),
  });
  return { status: response.status, body: await response.json() };
}

/** @type {(user: string, sql: string) => Promise<number>} */
async function submitQuery(user, sql) {
  const { status, body } = await sendRequest(user, "POST", "/v1/queries", { sql });
  assert.equal(status, 202, JSON.stringify(body));
  return body.ticket_id;
}

/** @type {(page: Page, fragment: string) => Promise<unknown>} */
const openRoute = (page, fragment) =>
  page.goto(`http://127.0.0.1:${nodesByName["coordinator-0"].http_port}/#/${fragment}`);

/** @param {string} fragment */
async function openConsole(fragment) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  page.on("pageerror", (error) => scriptErrors.push(error));
  page.on("dialog", (dialog) => dialog.accept());
  await openRoute(page, fragment);
  return page;
}

/** @type {(page: Page, text: string | RegExp) => Promise<void>} */
const waitForText = (page, text) => page.getByText(text).first().waitFor();

/** @type {(page: Page, name: string) => Promise<void>} */
const clickButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

/** @type {(page: Page, name: string) => Promise<unknown>} */
const saveScreenshot = (page, name) => page.screenshot({ path: `target/screenshots/${name}.png`, fullPage: true });

/** @type {(page: Page, title: string) => Promise<string>} */
const readStatistic = (page, title) => page.locator(".statistic", { hasText: new RegExp(`^${title}`) }).innerText();

test("finds why a query waits and frees it, with markup shown as text", async () => {
  const holderId = await submitQuery(MARKUP_TEAM, MARKUP_SQL);
  const page = await openConsole("");
  await page.getByRole("region", { name: "Threads by team" }).getByRole("link", { name: MARKUP_TEAM }).click();
  await page.getByLabel("Thread limit").fill("0");
  await clickButton(page, "Save");
  await waitForText(page, "thread_limit must be positive, got 0");
  await page.getByLabel("Thread limit").fill("1");
  await clickButton(page, "Save");
  await waitForText(page, "Saved.");

  const waiterId = await submitQuery(MARKUP_TEAM, "SELECT count(*) FROM parcels");
  await clickButton(page, "queued");
  await waitForText(page, "Position 1");
  await page.getByRole("row", { name: /starts in \d.* ends in \d/ }).waitFor();
  await page.locator(".statistic", { hasText: /^Queue empty in\s*about \d/ }).waitFor();
  await saveScreenshot(page, "team");
  assert.equal(await page.locator("main img").count(), 0);
  await page.getByRole("link", { name: String(waiterId), exact: true }).click();
  await waitForText(page, "Waiting at position 1");
  await waitForText(page, `where team "${MARKUP_TEAM}" has reserved`);
  await page.getByRole("region", { name: "Plan" }).getByText("parcels").waitFor();
  assert.match(await readStatistic(page, "Expected start"), /in \d/);
  await saveScreenshot(page, "queued-query");

  await page.getByRole("link", { name: String(holderId), exact: true }).click();
  await waitForText(page, MARKUP_SQL);
  await page.getByRole("row", { name: /0 of 2 (0 )?2 [1-9]/ }).waitFor();
  assert.match(await readStatistic(page, "Expected finish"), /in \d.*\s+progress \d+%/);
  await openRoute(page, "teams");
  await page.getByRole("row", { name: /about \d.*thread_limit/ }).waitFor();
  await saveScreenshot(page, "teams-with-forecast");
  await openRoute(page, `queries/${holderId}`);
  assert.equal(await page.locator("main img").count(), 0);
  await clickButton(page, "Cancel");
  await waitForText(page, "SQLSTATE 57014");
  await page.getByLabel("Ticket id").fill(String(waiterId));
  await page.keyboard.press("Enter");
  await waitForText(page, "succeeded");
});

test("pauses and resumes a team, and keeps the plan of its slow query", async () => {
  await submitQuery("audit", "SELECT 1");
  const page = await openConsole("teams/audit");
  await clickButton(page, "Pause");
  await waitForText(page, 'Team "audit" is paused.');
  const ticketId = await submitQuery("audit", "SELECT pg_sleep(1) FROM parcels WHERE id = 1");
  await page.waitForFunction(() =>
    [...(document.querySelector("polyline")?.points ?? [])].some((point) => point.y < 100),
  );
  const chart = page.getByRole("img", { name: "Queued, Running" });
  await chart.hover({ position: { x: await chart.evaluate((element) => element.clientWidth - 2), y: 50 } });
  await waitForText(page, "Queued: 1");

  await openRoute(page, "teams");
  await waitForText(page, 'pause: team "audit" is paused');
  await clickButton(page, "Resume");
  await openRoute(page, `queries/${ticketId}`);
  await waitForText(page, "succeeded");
  await page.getByRole("row", { name: /1 of 1 .* \d[\d.]* s$/ }).waitFor();
  await page
    .getByRole("region", { name: "Plan" })
    .getByText(/Scan public.parcels.* ms/)
    .waitFor();
});

test("finds a slow query among later ones, and keeps the list when going back", async () => {
  const slowId = await submitQuery(
    "claims",
    `SELECT pg_sleep(1.5) FROM parcels WHERE id = 1 -- Overdue ${"x".repeat(3000)}`,
  );
  for (let count = 0; count < 110; count++) {
    await submitQuery("ports", "SELECT 1");
  }
  const page = await openConsole(`queries/${slowId}`);
  await waitForText(page, "succeeded");
  await waitForText(page, "xxx...");
  const slowLink = page.getByRole("link", { name: String(slowId), exact: true });
  await openRoute(page, "queries");
  await clickButton(page, "all");
  await waitForText(page, "1 to 100");
  assert.equal(await slowLink.count(), 0);
  await clickButton(page, "Next");
  await slowLink.waitFor();

  await page.getByLabel("Statement, user").fill("overdue");
  await page.getByLabel("Minimum duration").fill("3600");
  await page.keyboard.press("Enter");
  await waitForText(page, "No query matches.");
  await page.getByLabel("Minimum duration").fill("1");
  await page.keyboard.press("Enter");
  await slowLink.click();
  await waitForText(page, `Ticket ${slowId}`);
  await page.goBack();
  await page.getByText("1 to 1", { exact: true }).waitFor();
  await slowLink.waitFor();
  await saveScreenshot(page, "search");
});

test("keeps an edit while another administrator changes the team", async () => {
  await submitQuery("customs", "SELECT 1");
  const page = await openConsole("teams/customs");
  await page.getByLabel("Thread limit").fill("7");
  await sendRequest("admin", "PATCH", "/console/api/team?team=customs", { max_queued_count: 123 });
  await waitForText(page, "of at most 123");
  await clickButton(page, "Save");
  await waitForText(page, "Saved.");

  const { settings } = (await sendRequest("admin", "PATCH", "/console/api/team?team=customs", {})).body;
  assert.deepEqual([settings.threadLimit, settings.maxQueuedCount], [7, 123]);
});

test("does not save a field that was edited and put back", async () => {
  await submitQuery("duties", "SELECT 1");
  const page = await openConsole("teams/duties");
  const [weight, queueLength] = [page.getByLabel("Weight"), page.getByLabel("Maximum queue length")];
  const originalWeight = await weight.inputValue();
  const originalQueueLength = await queueLength.inputValue();
  await queueLength.fill("5");
  await queueLength.fill(originalQueueLength);
  await weight.fill("5");
  await sendRequest("admin", "PATCH", "/console/api/team?team=duties", { max_queued_count: 123, weight: 3 });
  await waitForText(page, "of at most 123");
  await weight.fill(`${originalWeight}.0`);
  await page.getByLabel("Thread limit").fill("7");
  await clickButton(page, "Save");
  await waitForText(page, "Saved.");

  const { settings } = (await sendRequest("admin", "PATCH", "/console/api/team?team=duties", {})).body;
  assert.deepEqual([settings.threadLimit, settings.maxQueuedCount, settings.weight], [7, 123, 3]);
  assert.deepEqual([await queueLength.inputValue(), await weight.inputValue()], ["123", "3"]);
});

test("does not report a value as saved that equals the outdated one in the form", async () => {
  await submitQuery("tariffs", "SELECT 1");
  const page = await openConsole("teams/tariffs");
  const weight = page.getByLabel("Weight");
  await weight.waitFor();
  await page.getByLabel("Live").uncheck();
  await page.route("**/api/cluster*", (route) => route.abort());
  const shownWeight = await weight.inputValue();
  await sendRequest("admin", "PATCH", "/console/api/team?team=tariffs", { weight: 3 });
  await weight.fill("");
  await weight.fill(shownWeight);

  await clickButton(page, "Save");

  await waitForText(page, `Not saved: weight is 3, and the form's outdated value ${shownWeight} was not sent.`);
  assert.equal(await page.getByText("Saved. The settings").count(), 0);
});

test("pages through every ticket once, whatever their order of finishing and the later traffic", async () => {
  /** @type {(ticketId: number) => Promise<unknown>} */
  const cancelTicket = (ticketId) => sendRequest("admin", "DELETE", `/v1/queries/${ticketId}`);
  await submitQuery("archive", "SELECT 1");
  await sendRequest("admin", "PATCH", "/console/api/team?team=archive", { is_paused: true });
  /** @type {number[]} */
  const ticketIds = [];
  for (let count = 0; count < 130; count++) {
    ticketIds.push(await submitQuery("archive", "SELECT count(*) FROM parcels"));
  }
  const page = await openConsole("");
  /** @type {(state: string, changeTickets: () => Promise<unknown>) => Promise<number[]>} */
  async function readTwoPages(state, changeTickets) {
    const readIds = async () =>
      (await page.getByRole("region", { name: "Queries" }).locator("td:first-child").allInnerTexts()).map(Number);
    await openRoute(page, "nodes");
    await page.getByRole("row", { name: "worker-0" }).waitFor();
    await page.getByLabel("Live").uncheck();
    await openRoute(page, `teams/archive?state=${state}`);
    await waitForText(page, "1 to 100");
    const firstIds = await readIds();
    await changeTickets();
    await clickButton(page, "Next");
    await waitForText(page, "101 to");
    return [...firstIds, ...(await readIds())];
  }

  assert.deepEqual(await readTwoPages("queued", () => cancelTicket(ticketIds[0])), ticketIds);
  for (const ticketId of ticketIds.toReversed()) {
    await cancelTicket(ticketId);
  }
  const addTicket = async () => cancelTicket(await submitQuery("archive", "SELECT count(*) FROM parcels"));
  assert.deepEqual(await readTwoPages("cancelled", addTicket), [...ticketIds.slice(1), ticketIds[0]]);
  assert.deepEqual((await readTwoPages("all", addTicket)).slice(1, -1), ticketIds.toReversed());
  await clickButton(page, "Previous");
  await waitForText(page, "1 to 100");
});

test("shows the list that the URL names, adds later tickets to it, and filters teams in any letter case", async () => {
  const firstId = await submitQuery("Returns", "SELECT 'refund'");
  const page = await openConsole("queries?state=all&text=unmatched-text");
  await waitForText(page, "No query matches.");
  await openRoute(page, "queries?state=all&text=refund");
  await page.getByRole("row", { name: `${firstId} succeeded` }).waitFor();
  const secondId = await submitQuery("Returns", "SELECT 'refund'");
  await page.getByRole("row", { name: `${secondId} succeeded` }).waitFor();

  await openRoute(page, "teams");
  await page.getByLabel("Filter by name").fill("rETURN");
  await page.getByRole("link", { name: "audit" }).waitFor({ state: "hidden" });
  await page.getByRole("link", { name: "Returns" }).waitFor();
});

test("measures a wait by the server's clock, and warns when its coordinator stops answering", async () => {
  await sendRequest("admin", "PATCH", "/console/api/team?team=customs", { is_paused: true });
  const ticketId = await submitQuery("customs", "SELECT 1");
  const page = await openConsole("");
  await page.clock.setSystemTime(Date.now() + 7_200_000);
  await openRoute(page, `queries/${ticketId}`);
  assert.match(await page.locator(".statistic", { hasText: /^Wait\d/ }).innerText(), /\d m?s\n/);

  process.kill(nodesByName["coordinator-0"].pid, "SIGSTOP");
  try {
    await waitForText(page, "its data may be old: the coordinator is not answering, or is waiting for the managers");
  } finally {
    process.kill(nodesByName["coordinator-0"].pid, "SIGCONT");
  }
  await page.getByText("its data may be old").waitFor({ state: "hidden" });
});

test("hides other teams' tickets and refuses their changes", async () => {
  const ticketId = await submitQuery("payroll", "SELECT pg_sleep(600), 'confidential' FROM parcels");
  await sendRequest("admin", "PATCH", "/console/api/team?team=payroll", { is_paused: true });
  const queuedId = await submitQuery("payroll", "SELECT 'confidential' FROM parcels");
  for (const path of [
    `ticket?id=${ticketId}`,
    "tickets?state=running",
    "tickets?state=queued&team=payroll",
    "queue-heads",
  ]) {
    assert.match(JSON.stringify(await sendRequest("payroll", "GET", `/console/api/${path}`)), /confidential/);
    assert.doesNotMatch(JSON.stringify(await sendRequest("sales", "GET", `/console/api/${path}`)), /confidential/);
  }
  assert.equal((await sendRequest("payroll", "PATCH", "/console/api/team?team=payroll", { weight: 9 })).status, 403);
  assert.equal((await sendRequest("admin", "PATCH", "/console/api/team?team=payroll", { wieght: 9 })).status, 400);
  assert.equal((await sendRequest("admin", "GET", "/console/..%2fpgcatalog/columns.txt")).status, 404);

  const page = await openConsole(`queries/${ticketId}`);
  await waitForText(page, "confidential");
  await page.getByLabel("User", { exact: true }).fill("sales");
  await page.keyboard.press("Enter");
  await waitForText(page, `ticket ${ticketId} does not exist in team "sales"`);
  await openRoute(page, "teams/payroll");
  assert.ok(await page.getByLabel("Thread limit").isDisabled());
  assert.equal(await page.getByRole("button", { name: /Resume|Save|Cancel/ }).count(), 0);
  await Promise.all([ticketId, queuedId].map((id) => sendRequest("payroll", "DELETE", `/v1/queries/${id}`)));
});

test("names the other team that holds the threads, without a link to its ticket", async () => {
  const sql = "SELECT pg_sleep(600) FROM parcels";
  const capacity = Number(process.env.THREAD_CAPACITY);
  const ticketIds = [await submitQuery("bulk", sql)];
  try {
    await sendRequest("admin", "PATCH", "/console/api/team?team=bulk", { thread_limit: capacity });
    for (const team of [...Array(capacity).fill("bulk"), "billing", "billing"]) {
      ticketIds.push(await submitQuery(team, sql));
    }
    const page = await openConsole("queries?state=queued&text=billing");
    await page.getByLabel("User", { exact: true }).fill("billing");
    await page.keyboard.press("Enter");
    await page.getByRole("row", { name: "Position 1" }).getByRole("link").first().click();

    const blocker = page.getByText(/^Blocked by ticket \d+ of team bulk$/);
    await blocker.waitFor();
    assert.deepEqual(await blocker.getByRole("link").allInnerTexts(), ["bulk"]);
  } finally {
    for (const ticketId of ticketIds.reverse()) {
      await sendRequest("admin", "DELETE", `/v1/queries/${ticketId}`);
    }
  }
});

test("fills an analyst's page although it hides a superuser's ticket", async () => {
  for (let index = 0; index < 102; index++) {
    await submitQuery(index === 50 ? "claims_head" : "claims", "SELECT 1");
  }
  for (const state of ["queued", "running"]) {
    while ((await sendRequest("admin", "GET", `/console/api/tickets?state=${state}&team=claims`)).body.length > 0);
  }

  assert.equal((await sendRequest("claims", "GET", "/console/api/tickets?state=succeeded")).body.length, 100);
});

test("updates unfinished tickets in a search, after an action and by its timer", async () => {
  const sql = "SELECT pg_sleep(600), 'searched' FROM parcels";
  const ticketIds = [await submitQuery("tracing", sql), await submitQuery("tracing", sql)];
  const page = await openConsole("queries?state=all&text=searched");
  await page.getByLabel("Live").uncheck();
  await page.getByRole("button", { name: "Cancel", exact: true }).first().click();
  await page.getByRole("row", { name: `${ticketIds[1]} cancelled` }).waitFor();

  await sendRequest("admin", "DELETE", `/v1/queries/${ticketIds[0]}`);
  await page.getByLabel("Live").check();
  await page.getByRole("row", { name: `${ticketIds[0]} cancelled` }).waitFor();
});

test("has a team's change in the next overview", async () => {
  await submitQuery("hubs", "SELECT 1");
  for (const isPaused of [true, false, true, false]) {
    await sendRequest("admin", "PATCH", "/console/api/team?team=hubs", { is_paused: isPaused });
    /** @type {ClusterOverview} */
    const overview = (await sendRequest("admin", "GET", "/console/api/cluster")).body.overview;
    assert.equal(overview.teams.find(({ status }) => status.team.name === "hubs")?.status.team.isPaused, isPaused);
  }
});

test("does not count the time until a write's commit as a wait", async () => {
  const ticketId = await submitQuery("hubs", "SELECT 1");
  const { body: ticket } = await sendRequest("admin", "GET", `/console/api/ticket?id=${ticketId}`);
  const page = await openConsole("");
  await page.route(/\/console\/api\/ticket\?/, (route) =>
    route.fulfill({
      json: {
        ...ticket,
        state: "succeeded",
        position: null,
        attempt: 2,
        submitted_at: "2026-01-01T00:00:00Z",
        admitted_at: "2026-01-01T00:00:00.005Z",
        finished_at: "2026-01-01T00:00:40Z",
        run_ms: 100,
        wait_ms: 20,
      },
    }),
  );
  await openRoute(page, `queries/${ticketId}`);

  assert.match(await page.locator(".statistic", { hasText: /^Wait\d/ }).innerText(), /\b20 ms/);
});

test("changes the priority of a queued ticket once its team is fair", async () => {
  await submitQuery("payroll", "SELECT 1");
  await sendRequest("admin", "PATCH", "/console/api/team?team=payroll", { is_paused: true });
  const firstId = await submitQuery("payroll", "SELECT count(*) FROM parcels");
  const secondId = await submitQuery("payroll", "SELECT count(*) FROM parcels");
  try {
    const page = await openConsole(`queries/${secondId}`);
    await waitForText(page, "Waiting at position");
    assert.equal(await page.getByRole("button", { name: "Make urgent" }).count(), 0);

    await openRoute(page, "teams/payroll");
    await page.getByLabel("Queue order").selectOption("fair");
    await clickButton(page, "Save");
    await waitForText(page, "Saved.");
    await openRoute(page, `queries/${secondId}`);
    await waitForText(page, "· priority normal");
    assert.equal(await page.getByText("Expected start").count(), 0, "a paused team has no forecast");
    await clickButton(page, "Make urgent");

    await waitForText(page, "· priority urgent");
    await waitForText(page, "Waiting at position 1 ");
    await saveScreenshot(page, "priority");
  } finally {
    await Promise.all([firstId, secondId].map((id) => sendRequest("admin", "DELETE", `/v1/queries/${id}`)));
    await sendRequest("admin", "PATCH", "/console/api/team?team=payroll", { is_paused: false });
  }
});

test("has no link to a superuser's blocking ticket, and names every reason for a missing plan", async () => {
  const holderId = await submitQuery("damages_head", "SELECT pg_sleep(600) FROM parcels");
  const waiterId = await submitQuery("damages", "SELECT count(*) FROM parcels");
  try {
    const page = await openConsole(`queries/${waiterId}`);
    await page.getByRole("link", { name: String(holderId), exact: true }).waitFor();
    await page.getByLabel("User", { exact: true }).fill("damages");
    await Promise.all([page.waitForEvent("load"), page.keyboard.press("Enter")]);
    const blocker = page.getByText(`Blocked by ticket ${holderId} of team damages`);
    await blocker.waitFor();
    assert.deepEqual(await blocker.getByRole("link").allInnerTexts(), ["damages"]);

    await sendRequest("admin", "DELETE", `/v1/queries/${waiterId}`);
    await waitForText(page, /No plan is available.* up to five per second/);
  } finally {
    await Promise.all([holderId, waiterId].map((id) => sendRequest("admin", "DELETE", `/v1/queries/${id}`)));
  }
});

test("shows the CPU time of a cancelled query", async () => {
  const ticketId = await submitQuery("pricing", "SELECT max(md5(n::text)) FROM generate_series(1, 100000000000) n");
  const page = await openConsole(`queries/${ticketId}`);
  await page.locator(".statistic", { hasText: /^Run time([3-9]|\d\d)[\d.]* s/ }).waitFor();
  await clickButton(page, "Cancel");
  await waitForText(page, "SQLSTATE 57014");
  await page.reload();
  await page.locator(".statistic", { hasText: /^CPU time[1-9]/ }).waitFor();
});

test("shows the one worker of 1,000 on which a team is at its limit", async () => {
  /** @type {ClusterOverview} */
  const cluster = (await sendRequest("admin", "GET", "/console/api/cluster")).body.overview;
  const [template] = cluster.teams;
  const indexes = [...Array(1000).keys()];
  cluster.threads = indexes.slice(0, 60).map((teamIndex) => {
    const reserved = indexes.map((index) =>
      teamIndex === 0 ? 12 : (Math.floor(index / (20 + teamIndex)) * teamIndex) % 6,
    );
    return { team: `team-${teamIndex}`, reserved, running: reserved.map((count) => count >> 1) };
  });
  cluster.threads[0].reserved[617] = 48;
  cluster.teams = cluster.threads.map(({ team: name }) => ({
    ...template,
    status: {
      ...template.status,
      team: { name, isPaused: false, settings: { ...template.status.team.settings, threadLimit: 48 } },
    },
  }));
  cluster.workers = indexes.map((index) => ({
    ...cluster.workers[0],
    index,
    name: `worker-${index}`,
    hasReplied: true,
  }));
  const page = await openConsole("");
  await page.route("**/api/cluster*", (route) => route.fulfill({ json: { overview: cluster, ageMillis: 0 } }));
  await waitForText(page, "1,000 workers · each cell is the busiest of 4");

  const canvas = page.locator("canvas");
  const fullXs = await canvas.evaluate((/** @type {HTMLCanvasElement} */ element) => {
    const pixels = element.getContext("2d")?.getImageData(0, 30, element.width, 1).data ?? [];
    return [...Array(element.width).keys()].filter((x) => pixels[4 * x] > 2 * pixels[4 * x + 2]);
  });
  assert.ok(fullXs.length >= 4 && fullXs.length <= 5, `the orange cell is ${fullXs.length} pixels wide`);
  await canvas.hover({ position: { x: fullXs[2], y: 30 } });
  assert.match(await page.getByRole("tooltip").innerText(), /worker-617\s+team-0\s+48 reserved of limit 48/);
  await saveScreenshot(page, "1000-workers");
  await canvas.click({ position: { x: fullXs[2], y: 30 } });
  await waitForText(page, "worker-585");
});

test("shows a stopped worker and its degraded replicas", async () => {
  const page = await openConsole("nodes");
  process.kill(nodesByName["worker-1"].pid, "SIGSTOP");
  try {
    await page.getByRole("row", { name: "worker-1 dead" }).waitFor();
    await page.getByRole("row", { name: "parcels degraded 8 0 8 0 1 100" }).waitFor();
    await saveScreenshot(page, "nodes");
    await openRoute(page, "");
    await page.waitForFunction(() => {
      const canvas = document.querySelector("canvas");
      const pixel =
        canvas
          ?.getContext("2d")
          ?.getImageData(canvas.width * 0.75, 10, 1, 1)
          .data.slice(0, 3) ?? [];
      return (
        `#${[...pixel].map((value) => value.toString(16)).join("")}` ===
        getComputedStyle(document.body).getPropertyValue("--heat-unknown")
      );
    });
  } finally {
    process.kill(nodesByName["worker-1"].pid, "SIGCONT");
  }
  await openRoute(page, "nodes");
  await page.getByRole("row", { name: "parcels healthy" }).waitFor();
});

test("counts the time of a requeued ticket as a wait", async () => {
  const ticketId = await submitQuery("routing", "SELECT max(pg_sleep(600)::text) FROM parcels");
  const page = await openConsole(`queries/${ticketId}`);
  await page.locator(".statistic", { hasText: /^Run time[\d.]+ s/ }).waitFor();
  await sendRequest("admin", "PATCH", "/console/api/team?team=routing", { is_paused: true });
  process.kill(nodesByName["worker-1"].pid, "SIGSTOP");
  try {
    await waitForText(page, "Waiting at position 1");
  } finally {
    process.kill(nodesByName["worker-1"].pid, "SIGCONT");
  }
  const runTime = await readStatistic(page, "Run time");
  assert.match(runTime, /\d s/);

  await page.locator(".statistic", { hasText: /^Wait([3-9]|\d\d)[\d.]* s/ }).waitFor();

  assert.equal(await readStatistic(page, "Run time"), runTime);
  await sendRequest("routing", "DELETE", `/v1/queries/${ticketId}`);
  await openRoute(page, "nodes");
  await page.getByRole("row", { name: "parcels healthy" }).waitFor();
});

test("shows the last known state and its age while the manager is stopped", async () => {
  const page = await openConsole("teams");
  await waitForText(page, "First in the queue");
  process.kill(nodesByName["manager-0"].pid, "SIGSTOP");
  try {
    await page.getByRole("row", { name: "audit" }).getByRole("button", { name: "Pause" }).click();
    await waitForText(page, "may still take effect");
    await openRoute(page, "");
    await waitForText(page, "The managers are not answering");
    await waitForText(page, "Healthy shards");
  } finally {
    process.kill(nodesByName["manager-0"].pid, "SIGCONT");
  }
  await page.getByText("The managers are not answering").waitFor({ state: "hidden" });
});
