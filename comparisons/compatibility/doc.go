// Package compatibility tests the agent with unmodified Vault clients, and against a real Vault
// server. Its tests need vault, node with node-vault, and Python with hvac: run `make test-peers`.
package compatibility
