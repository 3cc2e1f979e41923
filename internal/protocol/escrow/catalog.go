package escrow

import (
	"cmp"
	"maps"
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// Secret is a decoded wire.EscrowSecret.
type Secret struct {
	Record *wire.EscrowSecret
	Header Header
}

// DecodeSecret checks that the record has one wrap and one report per holder. The result aliases record.
func DecodeSecret(record *wire.EscrowSecret) (Secret, error) {
	header, err := DecodeHeader(record.GetHeader())
	if err == nil && (len(record.Wraps) != len(header.Holders) || len(record.Reports) != len(header.Holders)) {
		return Secret{}, ErrInvalid
	}
	return Secret{Record: record, Header: header}, err
}

// Catalog is a reader's copy of all secrets and requests, which it builds from pages of changes. Its zero value is
// empty.
type Catalog struct {
	changeNumber uint64
	secrets      map[string]Secret
	requests     map[RequestID]Request
}

// BuildQuery returns the query for the next page.
func (c *Catalog) BuildQuery() *wire.Query {
	query := &wire.EscrowQuery{Selector: &wire.EscrowQuery_AfterChangeNumber{AfterChangeNumber: c.changeNumber}}
	return &wire.Query{Kind: &wire.Query_Escrow{Escrow: query}}
}

// ApplyPage adds the answer to BuildQuery.
func (c *Catalog) ApplyPage(page *wire.EscrowResult) error {
	if c.secrets == nil {
		c.secrets, c.requests = map[string]Secret{}, map[RequestID]Request{}
	}
	for _, record := range page.GetSecrets() {
		secret, err := DecodeSecret(record.CloneVT()) // The record would retain the whole page.
		if err != nil {
			return err
		}
		c.secrets[secret.Header.Name] = secret
	}
	for _, record := range page.GetRequests() {
		request, err := DecodeRequest(record.CloneVT())
		if err != nil {
			return err
		}
		c.requests[request.Body.GetID()] = request
		if request.IsDecided() && !request.IsRelease() {
			c.removeVersion(request.Header)
		}
	}
	c.changeNumber = page.GetChangeNumber()
	return nil
}

// removeVersion follows a replacement or a destruction. The log rewrites none of the requests that it voids.
func (c *Catalog) removeVersion(header Header) {
	if c.secrets[header.Name].Header.Digest == header.Digest {
		delete(c.secrets, header.Name)
	}
	for _, request := range c.requests {
		if request.Header.Digest == header.Digest {
			request.MarkVersionRemoved()
		}
	}
}

// MarkVersionRemoved voids a pending request or a release, whose version is no longer the current one.
func (r Request) MarkVersionRemoved() {
	if r.IsLive() {
		r.Record.Status = wire.EscrowStatus_ESCROW_STATUS_VOID
	}
}

// RemoveExpired forgets the requests that have expired by timeNs.
func (c *Catalog) RemoveExpired(timeNs int64) {
	maps.DeleteFunc(c.requests, func(_ RequestID, request Request) bool { return request.Body.ExpiresAtNs <= timeNs })
}

// ListSecrets returns the secrets in the order of their names.
func (c *Catalog) ListSecrets() []Secret {
	return slices.SortedFunc(maps.Values(c.secrets), func(first, second Secret) int {
		return cmp.Compare(first.Header.Name, second.Header.Name)
	})
}

// ListRequests returns the requests, oldest first.
func (c *Catalog) ListRequests() []Request {
	return slices.SortedFunc(maps.Values(c.requests), func(first, second Request) int {
		return cmp.Or(cmp.Compare(first.Record.CreatedAtNs, second.Record.CreatedAtNs),
			cmp.Compare(first.Record.ChangeNumber, second.Record.ChangeNumber))
	})
}
