package accessfile

import (
	"fmt"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/client"
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
)

const spiffePrefix = "spiffe://"

// Company is an entry of the member list.
type Company struct {
	Name, TrustDomain string
	IsVoter           bool
}

// Companies converts between SPIFFE IDs and their short form, COMPANY/NAME.
type Companies []Company

// ListCompanies returns the member list of trust.
func ListCompanies(trust *client.Trust) (companies Companies) {
	voters := trust.GetCompanies()
	for _, name := range trust.GetAllCompanies() {
		trustDomain, _ := trust.GetTrustDomain(name) // It fails only for another name.
		companies = append(companies, Company{Name: name, TrustDomain: trustDomain, IsVoter: slices.Contains(voters, name)})
	}
	return companies
}

// ExpandGrantee turns COMPANY and COMPANY/NAME into a SPIFFE ID or prefix, and returns a SPIFFE ID as it is.
func (c Companies) ExpandGrantee(text string) (string, error) {
	if strings.HasPrefix(text, spiffePrefix) {
		return text, nil
	}
	companyName, name, _ := strings.Cut(text, "/")
	var knownNames []string
	for _, company := range c {
		if company.Name == companyName {
			return spiffePrefix + company.TrustDomain + "/" + pki.EscapeName(name), nil
		}
		knownNames = append(knownNames, company.Name)
	}
	return "", fmt.Errorf("company %q is not among the members %v", companyName, knownNames)
}

// ShortenGrantee returns the most readable text for which ExpandGrantee returns id.
func (c Companies) ShortenGrantee(id string) string {
	company, err := c.findGranteeCompany(id)
	if err != nil {
		return id
	}
	return company.Name + "/" + pki.UnescapeName(strings.TrimPrefix(id, spiffePrefix+company.TrustDomain+"/"))
}

func (c Companies) findGranteeCompany(id string) (Company, error) {
	trustDomain, err := operation.ParsePrincipal(id)
	if err != nil {
		return Company{}, err
	}
	index := slices.IndexFunc(c, func(company Company) bool { return company.TrustDomain == trustDomain })
	if index < 0 {
		return Company{}, fmt.Errorf("no member has the trust domain %q", trustDomain)
	}
	return c[index], nil
}
