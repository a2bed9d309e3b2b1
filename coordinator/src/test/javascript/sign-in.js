/** @type {(page: import("playwright-core").Page, userName: string, password: string) => Promise<void>} */
export async function signIn(page, userName, password) {
  await page.getByLabel("Name", { exact: true }).fill(userName);
  await page.getByLabel("Password or token").fill(password);
  await page.getByRole("button", { name: "Sign in" }).click();
}
