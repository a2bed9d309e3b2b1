// Drives the console in a browser. RackTest starts a cluster with three racks, and stops the workers of rack-0.

import assert from "node:assert/strict";
import { after, test } from "node:test";
import { chromium } from "playwright-core";

const browser = await chromium.launch({ executablePath: process.env.GANGWAY_BROWSER });

after(() => browser.close());

test("shows the racks of workers, and the shards that lack one", async () => {
  const page = await browser.newPage({ viewport: { width: 1440, height: 900 } });
  await page.goto(`http://127.0.0.1:${process.env.HTTP_PORT}/#/nodes`);

  await page.getByRole("row", { name: "worker-3 dead rack-0" }).waitFor();
  await page.getByRole("row", { name: /^public\.parcels (degraded|too few racks) 5 0 \d 0 5 / }).waitFor();
  await page.locator(".statistic", { hasText: /^Rack diversity0 \/ 1111 in too few racks/ }).waitFor();
  await page.screenshot({ path: "target/screenshots/racks.png", fullPage: true });

  await page.getByLabel("Filter by name, host or rack").fill("rack-1");
  await page.getByRole("row", { name: "worker-3" }).waitFor({ state: "detached" });
  const names = page.getByRole("region", { name: "Workers" }).locator("td:first-child");
  assert.deepEqual(await names.allInnerTexts(), ["worker-1", "worker-4"]);
});
