package importexport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/leafca"
)

// PKIImporter copies the roles of a Vault PKI mount to a namespace, and has its default issuer sign an intermediate.
type PKIImporter struct {
	Vault            *VaultClient
	Session          *client.Session
	Mount, Namespace string
	// MaxTTL bounds the max_ttl of each role.
	MaxTTL time.Duration
}

// PKIResult is the outcome of an import. Skipped and Notices have one line for each role that they concern.
type PKIResult struct {
	CAExpiryTime   time.Time `json:"ca_expires_at"`
	IsCANew        bool      `json:"is_ca_new"`
	SavedCount     int       `json:"saved_count"`
	UnchangedCount int       `json:"unchanged_count"`
	Skipped        []string  `json:"skipped"`
	Notices        []string  `json:"notices"`
}

// mountLifetimes holds the lifetimes that Vault applies where a role has none.
type mountLifetimes struct {
	Default leafca.Duration `json:"default_lease_ttl"`
	Max     leafca.Duration `json:"max_lease_ttl"`
}

// ImportMount copies each role, and creates the CA unless the namespace has one. It deletes nothing.
func (i *PKIImporter) ImportMount(ctx context.Context) (PKIResult, error) {
	result := PKIResult{Skipped: []string{}, Notices: []string{}}
	if err := i.importAuthority(ctx, &result); err != nil {
		return result, err
	}
	lifetimes, err := FetchVaultData[mountLifetimes](ctx, i.Vault, "sys/mounts/"+i.Mount+"/tune", "", nil)
	if err != nil {
		return result, err
	}
	names, err := i.Vault.ListPath(ctx, i.Mount+"/"+leafca.RolePrefix)
	if err != nil && !errors.Is(err, ErrVaultPathEmpty) {
		return result, err
	}
	for _, name := range names {
		if err := i.importRole(ctx, name, lifetimes, &result); err != nil {
			return result, err
		}
	}
	return result, nil
}

// readValue returns a nil Value for an absent key.
func (i *PKIImporter) readValue(ctx context.Context, name string) (client.Secret, error) {
	ctx, cancel := context.WithTimeout(ctx, i.Vault.Timeout)
	defer cancel()
	secret, err := i.Session.Get(ctx, i.Namespace+"/"+name)
	if errors.Is(err, client.ErrNotFound) {
		return secret, nil
	}
	return secret, err
}

func (i *PKIImporter) replaceValue(ctx context.Context, name string, previous client.Secret, value []byte) error {
	ctx, cancel := context.WithTimeout(ctx, i.Vault.Timeout)
	defer cancel()
	_, err := i.Session.CompareAndSwap(ctx, i.Namespace+"/"+name, previous.CurrentVersion, value)
	return err
}

func (i *PKIImporter) importRole(ctx context.Context, name string, lifetimes mountLifetimes, result *PKIResult) error {
	fields, err := FetchVaultData[json.RawMessage](ctx, i.Vault, i.Mount+"/"+leafca.RolePrefix+name, "", nil)
	if err != nil {
		return err
	}
	role, err := leafca.ParseRole(fields)
	if err != nil {
		result.Skipped = append(result.Skipped, fmt.Sprintf("%q: %v", name, err))
		return nil
	}
	if role.MaxTTL = cmp.Or(role.MaxTTL, lifetimes.Max); role.GetMaxTTL() > i.MaxTTL {
		result.Notices = append(result.Notices, fmt.Sprintf("%q: max_ttl falls from %s to %s, since nothing revokes "+
			"a certificate; --max-ttl raises that limit", name, role.GetMaxTTL(), i.MaxTTL))
		role.MaxTTL = leafca.Duration(i.MaxTTL)
	}
	role.TTL = min(cmp.Or(role.TTL, lifetimes.Default), role.MaxTTL)
	value, err := role.Encode()
	if err != nil {
		return err
	}
	previous, err := i.readValue(ctx, leafca.RolePrefix+name)
	if err != nil || bytes.Equal(previous.Value, value) {
		result.UnchangedCount++
		return err
	}
	result.SavedCount++
	return i.replaceValue(ctx, leafca.RolePrefix+name, previous, value)
}

func (i *PKIImporter) importAuthority(ctx context.Context, result *PKIResult) error {
	previous, err := i.readValue(ctx, leafca.CAName)
	bundle := previous.Value
	if result.IsCANew = bundle == nil; err == nil && result.IsCANew {
		bundle, err = i.signIntermediate(ctx)
	}
	if err != nil {
		return err
	}
	authority, err := leafca.ParseAuthority(bundle)
	if err != nil {
		return fmt.Errorf("%s/%s: %w: %w", i.Namespace, leafca.CAName, client.ErrInvalid, err)
	}
	if result.CAExpiryTime = authority.GetExpiryTime(); !result.IsCANew {
		return nil
	}
	return i.replaceValue(ctx, leafca.CAName, previous, bundle)
}

// signIntermediate returns a new private key with its chain. The certificate lasts as long as its issuer's, because
// Vault will not be there to renew it.
func (i *PKIImporter) signIntermediate(ctx context.Context) ([]byte, error) {
	type certificateData struct {
		Certificate string   `json:"certificate"`
		Chain       []string `json:"ca_chain"`
	}
	issuer, err := FetchVaultData[certificateData](ctx, i.Vault, i.Mount+"/issuer/default/json", "", nil)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode([]byte(issuer.Certificate))
	parent, err := x509.ParseCertificate(cmp.Or(block, &pem.Block{}).Bytes)
	if err != nil {
		return nil, fmt.Errorf("%w: the default issuer of %s has no valid certificate", ErrVault, i.Mount)
	}
	if parent.MaxPathLen == 0 {
		return nil, fmt.Errorf("%w: the default issuer of %s has max_path_length=0, so it can sign no intermediate; "+
			"have its own issuer sign one, save that with `heptad pki put`, and repeat the import", client.ErrInvalid, i.Mount)
	}
	commonName := "Heptad " + i.Namespace
	key, csr, err := leafca.GenerateIntermediateRequest(parent, commonName)
	if err != nil {
		return nil, err
	}
	body, _ := json.Marshal(map[string]any{ // It holds only text, a Boolean and a number.
		"csr": string(csr), "common_name": commonName, "exclude_cn_from_sans": true, "max_path_length": 0,
		"not_after": parent.NotAfter.UTC().Format(time.RFC3339),
	})
	signed, err := FetchVaultData[certificateData](ctx, i.Vault, i.Mount+"/root/sign-intermediate", "", body)
	chain := strings.Join(append([]string{signed.Certificate}, issuer.Chain...), "\n")
	return append(key, chain+"\n"...), err
}
