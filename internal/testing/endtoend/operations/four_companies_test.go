package operations_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFourCompaniesOnboardAServiceAndReplaceAMember(t *testing.T) {
	book := newRunbook(t, "setup", "onboarding", "governance")
	candidate := book.companies[4]
	book.companies = book.companies[:4]
	createKeysBlock := book.blocks["Set-up"][0]
	runSetUp(t, book)
	runOnboarding(t, book)
	candidate.runBlock(createKeysBlock)
	replaceLastCompany(book, candidate)
	book.companies[0].requireSecret()
	candidate.requireCommand(`heptad kv put "$COMPANY/default/database-password" hunter2`)
	candidate.requireSecret()
	require.Empty(t, book.blocks, "blocks of docs/operations/ that no step runs")
}

func runOnboarding(t *testing.T, book *runbook) {
	const heading, preparationBlockCount = "Onboarding a service", 4
	c := book.companies[0]
	for range preparationBlockCount {
		book.runNextBlock(heading, c)
	}
	readCommand := book.blocks[heading][0]
	require.Equal(t, []string{"hunter2\n"}, book.runNextBlock(heading, c))
	book.runNextBlock(heading, c)
	exitStatus, output := c.runCommand(readCommand)
	require.Equal(t, exitDenied, exitStatus, output)
}

func replaceLastCompany(book *runbook, candidate *company) {
	const heading = "Adding or replacing a company"
	lastIndex := len(book.companies) - 1
	approvers, replaced := book.companies[:lastIndex], book.companies[lastIndex]
	candidate.requireCommand(`cp "$DIR/company.json" .`)
	book.sendFile(candidate, "company.json")
	for _, c := range append([]*company{candidate}, approvers...) {
		c.variables["OLD_COMPANY"] = replaced.name
	}
	book.runNextBlock(heading, approvers...)
	book.runNextBlock(heading, approvers[0])
	book.companies[lastIndex] = candidate
	for _, name := range []string{"genesis.bin", "genesis.bin.signatures", "trust.toml"} {
		book.sendFile(approvers[0], name)
	}
	book.runNextBlock(heading, candidate)
	book.runNextBlock(heading, candidate)
	book.waitUntilHealthy()
	book.runNextBlock(heading, book.companies...)
	replaced.runBlock("systemctl stop heptad-replica\nsystemctl stop heptad-issuer")
}
