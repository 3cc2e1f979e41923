package client

import (
	"context"
	"time"

	"github.com/rivenmoor/heptad/internal/protocol/approle"
)

// VaultServer is how the company's issuers reach a Vault server.
type VaultServer struct {
	// Address is the URL of the active node.
	Address string
	Token   string
	// Namespace is a Vault Enterprise namespace, or empty.
	Namespace string
	// CACertificates, if not empty, holds in PEM the only CAs to trust.
	CACertificates []byte
}

// StartAdoption makes the company's issuers ask vault about each unknown secret ID of a role that has the same name and
// role ID there. They copy it with its accessor, metadata, expiry and remaining uses, and destroy it in Vault if its
// uses are limited. The result is when the token expires, or the zero time. All methods of adoption need an operator.
func (s *Session) StartAdoption(ctx context.Context, vault VaultServer) (tokenExpiryTime time.Time, _ error) {
	request := approle.Request{Action: approle.ActionStartAdoption, Vault: (*approle.VaultServer)(&vault)}
	response, err := s.callAppRole(ctx, request)
	return response.Time, err
}

// StopAdoption purges Vault's token. Like the next two methods, it fails with ErrNotFound unless an adoption is
// running.
func (s *Session) StopAdoption(ctx context.Context) error {
	_, err := s.callAppRole(ctx, approle.Request{Action: approle.ActionStopAdoption})
	return err
}

// AdoptSecretID adopts a secret ID as its first login would, and spends no use.
func (s *Session) AdoptSecretID(ctx context.Context, roleName, secretID string) (SecretIDInfo, error) {
	return s.callForInfo(ctx, approle.Request{Action: approle.ActionAdoptSecretID, RoleName: roleName, SecretID: secretID})
}

// ListUnadoptedAccessors counts the role's secret IDs in Vault that are neither adopted nor destroyed here, and returns
// the accessors of the first 1,000.
func (s *Session) ListUnadoptedAccessors(
	ctx context.Context, roleName string,
) (accessors []string, totalCount int, _ error) {
	response, err := s.callAppRole(ctx, approle.Request{Action: approle.ActionListUnadopted, RoleName: roleName})
	return response.Names, response.TotalCount, err
}
