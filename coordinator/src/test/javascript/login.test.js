// Logs in to the console of a cluster with credentials. ClientSecurityTest starts the cluster.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { signIn } from "./sign-in.js";

const browser = await chromium.launch({ executablePath: process.env.GANGWAY_BROWSER });
after(() => browser.close());

const PASSWORD = process.env.CONSOLE_PASSWORD ?? "";

/** @param {import("playwright-core").BrowserContext} [context] that of another tab */
async function openConsole(context) {
  const page = await (context ?? (await browser.newContext({ ignoreHTTPSErrors: true }))).newPage();
  page.on("requestfailed", (request) => console.log(request.url(), request.failure()?.errorText));
  page.on("response", (response) => response.ok() || console.log(response.url(), response.status()));
  page.on("pageerror", (error) => console.log(error));
  await page.goto(`${process.env.CONSOLE_URL}/#/teams`);
  return page;
}

test("shows the teams only to a user with the right password", async () => {
  const page = await openConsole();
  await signIn(page, "ana", "wrong");
  await page.getByText("authentication failed").waitFor();
  assert.equal(await page.getByRole("link", { name: "finance" }).count(), 0);

  await signIn(page, "ana", PASSWORD);
  await page.getByRole("link", { name: "finance" }).waitFor();
  assert.equal(await page.getByLabel("User", { exact: true }).inputValue(), "ana");
});

test("keeps what was typed for longer than a request's timeout", async () => {
  const page = await openConsole();
  await page.getByLabel("Name", { exact: true }).fill("ana");
  await page.waitForTimeout(7000);
  await page.getByLabel("Password or token").fill(PASSWORD);
  await page.keyboard.press("Enter");
  await page.getByRole("link", { name: "finance" }).waitFor();
});

test("leaves no credentials in the browser after the log-out", async () => {
  const page = await openConsole();
  await signIn(page, "ana", PASSWORD);
  await page.getByRole("link", { name: "finance" }).waitFor();

  await page.getByRole("button", { name: "Log out" }).click();

  for (const tab of [page, await openConsole(page.context())]) {
    await tab.getByRole("button", { name: "Sign in" }).waitFor();
    assert.equal(await tab.getByRole("link", { name: "finance" }).count(), 0);
    assert.equal(await tab.getByLabel("Password or token").inputValue(), "");
  }
  assert.deepEqual(await page.context().storageState(), { cookies: [], origins: [] });
});
