// Drives the pages that query the history. ConsoleHistoryTest starts the cluster, runs 205 statements, and pauses the team `paused`.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const browser = await chromium.launch({ executablePath: process.env.GANGWAY_BROWSER });
after(() => browser.close());

/** @type {(user: string, fragment: string) => Promise<import("playwright-core").Page>} */
async function openConsole(user, fragment) {
  const page = await browser.newPage();
  await page.addInitScript((name) => sessionStorage.setItem("user", name), user);
  await page.goto(`${process.env.CONSOLE_URL}/#/${fragment}`);
  return page;
}

test("pages through all matches of a search", async () => {
  const page = await openConsole("admin", `history?text=${encodeURIComponent("' FROM parcels")}&state=succeeded`);
  const readStatements = () => page.locator("tbody code").allInnerTexts();
  await page.getByText("'parcel-204'").waitFor();
  const statements = await readStatements();

  await page.getByRole("button", { name: "Older" }).click();
  await page.getByText("'parcel-0'").waitFor();
  statements.push(...(await readStatements()));

  assert.equal(statements.length, 205);
  assert.equal(new Set(statements).size, 205);
  await page.getByRole("button", { name: "Search" }).click();
  await page.getByText("'parcel-204'").waitFor();
});

test("says that a query is queued, and cancels it when its page is reloaded", async () => {
  const page = await openConsole("paused", "usage");
  await page.getByText("The query is queued").waitFor();

  await page.reload();

  await page.getByText("The query is queued").waitFor();
  const queries = await openConsole("paused", "queries?state=cancelled");
  await queries.getByRole("row", { name: "gangway.usage" }).waitFor();
});
