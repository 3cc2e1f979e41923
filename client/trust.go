package client

import (
	"fmt"
	"sync"

	"github.com/rivenmoor/heptad/internal/config"
	"github.com/rivenmoor/heptad/internal/network/issuerapi"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// Trust identifies a cluster: its ID, and each member's address and root certificate. Clients can
// share one: each keeps its own copy, which follows changes of the member list.
type Trust struct {
	clusterID  wire.Digest
	company    string // The default of LoginConfig.Company.
	getMembers func() *membership.MemberList
	// verifiedKeys holds the latest verifiedWrappingKey of each envelope.Recipient.
	verifiedKeys sync.Map
}

// LoadTrust reads a trust file.
func LoadTrust(path string) (*Trust, error) { return convertTrust(config.LoadTrust(path)) }

// ParseTrust decodes the content of a trust file.
func ParseTrust(content []byte) (*Trust, error) { return convertTrust(config.ParseTrust(content)) }

func convertTrust(trust *config.Trust, err error) (*Trust, error) {
	if err != nil {
		return nil, err
	}
	return &Trust{clusterID: trust.ClusterID, company: trust.Company, getMembers: func() *membership.MemberList { return trust.Members }}, nil
}

// Save atomically writes a trust file, unless it already holds this member list or a later one.
func (t *Trust) Save(path string) error {
	return config.UpdateTrust(path, &config.Trust{ClusterID: t.clusterID, Company: t.company, Members: t.getMembers()})
}

// GetMemberListVersion returns the number of changes that the member list has had.
func (t *Trust) GetMemberListVersion() uint64 { return t.getMembers().Version }

// GetClusterID returns the cluster ID in hexadecimal.
func (t *Trust) GetClusterID() string { return t.clusterID.String() }

// GetCompanies returns the names of the voting members, in member list order.
func (t *Trust) GetCompanies() []string {
	members := t.getMembers()
	companies := make([]string, members.GetVoterCount())
	for index, member := range members.GetVoters() {
		companies[index] = members.Members[member].Name
	}
	return companies
}

// GetAllCompanies is GetCompanies with the candidates and the removed members, whose namespaces remain.
func (t *Trust) GetAllCompanies() (companies []string) {
	for _, member := range t.getMembers().Members {
		companies = append(companies, member.Name)
	}
	return companies
}

// GetTrustDomain returns the SPIFFE trust domain of a company.
func (t *Trust) GetTrustDomain(company string) (string, error) {
	member, err := t.findMember(company)
	if err != nil {
		return "", err
	}
	return t.getMembers().Members[member].TrustDomain, nil
}

func (t *Trust) findMember(company string) (int, error) {
	member := t.getMembers().FindMember(company)
	if member < 0 {
		return 0, fmt.Errorf("%w: company %q is not among the members %v", ErrInvalid, company, t.GetCompanies())
	}
	return member, nil
}

func (t *Trust) findCompany(trustDomain string) (string, error) {
	for _, member := range t.getMembers().Members {
		if member.TrustDomain == trustDomain {
			return member.Name, nil
		}
	}
	return "", fmt.Errorf("%w: no member has trust domain %q", ErrInvalid, trustDomain)
}

func (t *Trust) checkIssuer(company, address string) error {
	if _, err := config.ParseAddressList(address); err != nil {
		return fmt.Errorf("%w: issuer address: %w", ErrInvalid, err)
	}
	_, err := t.findMember(company)
	return err
}

func (t *Trust) buildIssuerConfig(company, address string) issuerapi.Config {
	return issuerapi.Config{Address: address, ClusterID: t.clusterID, GetMembers: t.getMembers, Company: company}
}
