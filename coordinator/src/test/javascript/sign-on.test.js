// Logs in to the console with an LDAP password and with a token. SignOnTest starts the cluster, and runs each user's statement.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";
import { signIn } from "./sign-in.js";

const browser = await chromium.launch({ executablePath: process.env.GANGWAY_BROWSER });
after(() => browser.close());

/** @type {(username: string, password: string | undefined, fragment: string) => Promise<import("playwright-core").Page>} */
async function openConsole(username, password = "", fragment) {
  const page = await browser.newPage({ ignoreHTTPSErrors: true });
  await page.goto(`${process.env.CONSOLE_URL}/#/${fragment}`);
  await signIn(page, username, password);
  return page;
}

for (const [user, password, team, otherUser, otherTeam] of [
  ["ana", process.env.LDAP_PASSWORD, "finance", "sam", "sales"],
  ["sam", process.env.OIDC_TOKEN, "sales", "ana", "finance"],
]) {
  test(`${user} sees the history, tickets and usage of only ${team}`, async () => {
    const page = await openConsole(String(user), password, "history");
    await page.getByLabel("Statement contains").fill("'<img src=x> of");
    await page.getByRole("button", { name: "Search" }).click();
    await page.waitForFunction(() => document.querySelectorAll("tbody tr").length === 1);
    await page.getByText(`'<img src=x> of ${user}'`).waitFor();
    assert.equal(await page.getByLabel("User", { exact: true }).inputValue(), user);
    await page.screenshot({ path: `target/screenshots/history-${user}.png` });

    await page.getByLabel("Sent by user").fill(String(otherUser));
    await page.getByRole("button", { name: "Search" }).click();
    await page.getByText("No statement matches.").waitFor();

    await page.goto(`${process.env.CONSOLE_URL}/#/queries?state=succeeded`);
    await page.getByText(`'<img src=x> of ${user}'`).first().waitFor();
    assert.equal(await page.getByText(`'<img src=x> of ${otherUser}'`).count(), 0);

    await page.getByRole("link", { name: "Usage" }).click();
    await page.getByRole("button", { name: "by user" }).click();
    await page.getByRole("cell", { name: String(user), exact: true }).waitFor();
    assert.equal(await page.getByRole("cell", { name: String(otherTeam) }).count(), 0);
    await page.screenshot({ path: `target/screenshots/usage-${user}.png` });
  });
}

test("another user's token shows nothing", async () => {
  const page = await openConsole("ana", process.env.OIDC_TOKEN, "history");
  await page.getByText("token authentication failed").waitFor();
  assert.equal(await page.getByRole("row").count(), 0);
});
