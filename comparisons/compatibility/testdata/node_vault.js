// Runs node-vault's KV version 2 operations against VAULT_ADDR.
const assert = require("node:assert/strict");
const vault = require("node-vault")({ endpoint: process.env.VAULT_ADDR, token: process.env.VAULT_TOKEN });

const buildPath = (section) => `org1/${section}/default/node/database`;
const requireStatus = (status, request) => assert.rejects(request, (error) => error.response.statusCode === status);

async function runOperations() {
  const dataPath = buildPath("data");
  assert.equal((await vault.health()).sealed, false);
  assert.equal((await vault.status()).initialized, true);
  assert.equal((await vault.tokenLookupSelf()).data.type, "service");

  await requireStatus(404, vault.read(dataPath));
  assert.equal((await vault.write(dataPath, { data: { user: "app", password: "pä\n" }, options: { cas: 0 } })).data.version, 1);
  await requireStatus(400, vault.write(dataPath, { data: {}, options: { cas: 0 } }));
  await vault.update(dataPath, { data: { user: null, port: 5432 } });
  assert.deepEqual((await vault.read(dataPath)).data.data, { password: "pä\n", port: 5432 });
  assert.equal((await vault.read(`${dataPath}?version=1`)).data.data.user, "app");
  assert.deepEqual((await vault.list("org1/metadata/default/node")).data.keys, ["database"]);

  await vault.delete(dataPath);
  await requireStatus(404, vault.read(dataPath));
  await vault.write(buildPath("undelete"), { versions: [2] });
  assert.equal((await vault.read(dataPath)).data.metadata.version, 2);
  await vault.write(buildPath("destroy"), { versions: [1] });
  assert.equal((await vault.read(buildPath("metadata"))).data.versions["1"].destroyed, true);
  await vault.delete(buildPath("metadata"));
  await requireStatus(404, vault.list("org1/metadata/default/node"));

  await vault.write("org1/data/default/node/result", { data: { value: "passed" } });
}

runOperations().catch((error) => {
  console.error(error);
  process.exit(1);
});
