package escrow

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/crypto/pki/pkitest"
	"github.com/rivenmoor/heptad/internal/protocol/envelope"
	"github.com/rivenmoor/heptad/internal/wire"
)

const testDelay = time.Hour

// release is a page as companies that can forge the log's answers could present it.
type release struct {
	*fixture
	version *wire.EscrowVersion
	secret  Secret
	request Request
	key     *envelope.PrivateWrappingKey
	terms   Terms
	now     time.Time
}

// newRelease returns a decided request of org1 with the approvals of org1 to org4, at the end of its delay.
func (f *fixture) newRelease() *release {
	f.template.Policy = &wire.EscrowPolicy{
		ApprovalCount: 4, DelayNs: int64(testDelay), Approvers: ListVoters(f.members)[:6], Requesters: []string{"org1"},
	}
	r := &release{fixture: f, version: f.encryptValue(), now: f.Time.Add(testDelay)}
	var err error
	r.secret, err = DecodeSecret(&wire.EscrowSecret{
		Header:  r.version.Header,
		Wraps:   r.version.Wraps,
		Reports: slices.Repeat([]wire.EscrowReport{ConvertToReport(true)}, 7),
	})
	require.NoError(f, err)
	r.key, err = envelope.NewPrivateWrappingKey(f.random)
	require.NoError(f, err)
	r.terms = Terms{
		ClusterID: f.Genesis.ClusterID, Action: wire.EscrowAction_ESCROW_ACTION_RELEASE, Reason: "test",
		ExpiresAt: f.Time.Add(2 * testDelay), PublicKey: r.key.GetPublicKey(),
	}
	r.buildRequest(f.Companies[0].Operator)
	return r
}

func (r *release) buildRequest(requester pkitest.Key) {
	var err error
	r.terms.Requester = requester.Identity.ID
	r.request, _, err = BuildRequest(r.random, r.secret, r.terms, requester.Credential)
	require.NoError(r, err)
	record := r.request.Record
	record.Wraps = r.version.Wraps
	record.Status, record.CreatedAtNs = wire.EscrowStatus_ESCROW_STATUS_DECIDED, r.Time.UnixNano()
	for _, company := range r.Companies[:4] {
		record.Votes = append(record.Votes, r.buildVote(company.Name, company.Operator))
	}
}

func (r *release) buildVote(company string, operator pkitest.Key) *wire.EscrowVote {
	approval := r.request.Body.SignApproval(operator.Credential, r.Time)
	return &wire.EscrowVote{
		Company: company, Operator: operator.Identity.ID, Approval: approval.Signature,
		SignedAtNs: approval.SignedAtNs, LoggedAtNs: r.Time.UnixNano(),
	}
}

func (r *release) buildPage() *wire.EscrowResult {
	return &wire.EscrowResult{
		Secrets:  []*wire.EscrowSecret{r.secret.Record},
		Requests: []*wire.EscrowRequest{r.request.Record},
	}
}

func (f *fixture) newHolder(member int) *Holder {
	company := f.Companies[member]
	return &Holder{
		Company: company.Name, ClusterID: f.Genesis.ClusterID, Keys: envelope.PrivateWrappingKeys{company.IssuerWrappingKey},
	}
}

// findShare returns the wrap that the member's issuer releases, or nil.
func (r *release) findShare(member int) []byte {
	holder := r.newHolder(member)
	require.NoError(r, holder.ApplyPage(r.buildPage()))
	writes, _ := holder.ListWrites(r.members, r.now)
	for _, write := range writes {
		if write.GetShare() != nil {
			return write.GetShare()
		}
	}
	return nil
}

func TestE4HolderTrustsNoForgedDecision(t *testing.T) {
	f := newFixture(t, 7)
	require.NotNil(t, f.newRelease().findShare(6))
	for name, forge := range map[string]func(r *release, votes []*wire.EscrowVote){
		"no decision":     func(r *release, _ []*wire.EscrowVote) { r.request.Record.Status = 0 },
		"three approvals": func(r *release, votes []*wire.EscrowVote) { r.request.Record.Votes = votes[:3] },
		"a refusal":       func(_ *release, votes []*wire.EscrowVote) { votes[3].Approval = nil },
		"a repeated vote": func(_ *release, votes []*wire.EscrowVote) { votes[3] = votes[2] },
		"a second operator under another company's name": func(r *release, votes []*wire.EscrowVote) {
			votes[3] = r.buildVote("org4", r.Companies[2].Issue(pki.RoleOperator, "second", r.Time))
		},
		"a workload": func(r *release, votes []*wire.EscrowVote) {
			votes[3] = r.buildVote("org4", r.Companies[3].Issue(pki.RoleWorkload, "app", r.Time))
		},
		"no approver": func(r *release, votes []*wire.EscrowVote) { votes[3] = r.buildVote("org7", r.Companies[6].Operator) },
		"approvals of another request": func(r *release, votes []*wire.EscrowVote) {
			r.buildRequest(r.Companies[0].Operator)
			r.request.Record.Votes[3] = votes[3]
		},
		"no requester": func(r *release, _ []*wire.EscrowVote) { r.buildRequest(r.Companies[1].Operator) },
		"no signature": func(r *release, _ []*wire.EscrowVote) { r.request.Record.Signature.Signature[0]++ },
		"another cluster": func(r *release, _ []*wire.EscrowVote) {
			r.terms.ClusterID[0]++
			r.buildRequest(r.Companies[0].Operator)
		},
		"a destruction": func(r *release, _ []*wire.EscrowVote) {
			r.terms.Action, r.terms.PublicKey = wire.EscrowAction_ESCROW_ACTION_DESTROY, nil
			r.buildRequest(r.Companies[0].Operator)
		},
		"a low-order key": func(r *release, _ []*wire.EscrowVote) {
			r.terms.PublicKey = make([]byte, 32)
			r.buildRequest(r.Companies[0].Operator)
		},
		"another version": func(r *release, _ []*wire.EscrowVote) { r.request.Record.Wraps = r.encryptValue().Wraps },
		"no wraps":        func(r *release, _ []*wire.EscrowVote) { r.request.Record.Wraps = nil },
		"a weaker policy": func(r *release, _ []*wire.EscrowVote) {
			r.secret.Header.Policy.ApprovalCount = 3
			r.secret.Record.Header = wire.Encode(r.secret.Header.EscrowHeader)
			r.secret.Header.Digest = ComputeHeaderDigest(r.secret.Record.Header)
			r.buildRequest(r.Companies[0].Operator)
		},
		"expired": func(r *release, _ []*wire.EscrowVote) { r.now = r.terms.ExpiresAt },
		"earlier log times": func(r *release, votes []*wire.EscrowVote) {
			r.now = r.now.Add(-time.Nanosecond)
			for _, vote := range votes {
				vote.LoggedAtNs -= int64(time.Second)
			}
		},
		"an earlier signed time": func(_ *release, votes []*wire.EscrowVote) { votes[3].SignedAtNs-- },
	} {
		r := f.newRelease()
		forge(r, r.request.Record.Votes)
		require.Nil(t, r.findShare(6), name)
	}
}

// Byzantine companies can keep an issuer from ever reaching the last page, and keep a secret's record there.
func TestE4ReleaseNeedsOnlyItsOwnRecord(t *testing.T) {
	r := newFixture(t, 7).newRelease()
	holder := r.newHolder(6)
	require.NoError(t, holder.ApplyPage(&wire.EscrowResult{Requests: r.buildPage().Requests, HasMore: true}))
	writes, err := holder.ListWrites(r.members, r.now)
	require.NoError(t, err)
	require.NotEmpty(t, writes[0].GetShare())
}

func TestE4ApprovalOutlastsItsCertificate(t *testing.T) {
	r := newFixture(t, 7).newRelease()
	r.request.Record.Votes[3] = r.buildVote(
		"org4",
		r.Companies[3].IssueFor(pki.RoleOperator, "brief", r.Time, time.Second),
	)
	require.NotNil(t, r.findShare(6))
}

func TestE5OnlyRequestKeyUsesSharesAndWrongOnesAreIgnored(t *testing.T) {
	r := newFixture(t, 7).newRelease()
	forged, err := envelope.WrapShare(
		share{1},
		buildWrapInfo(releasedWrapDomain, r.request.Body.Digest, 0),
		r.terms.PublicKey,
	)
	require.NoError(t, err)
	shares := []*wire.EscrowShare{{Holder: 0, Wrap: forged}, {Holder: 1, Wrap: r.findShare(2)}, {Holder: 7}}
	for member := 3; member < 7; member++ {
		shares = append(shares, &wire.EscrowShare{Holder: uint32(member), Wrap: r.findShare(member)})
	}
	r.request.Record.Shares = shares[:len(shares)-1]
	_, err = r.request.RecoverValue(r.key, r.version.Ciphertext)
	require.ErrorIs(t, err, ErrTooFewShares)

	r.request.Record.Shares = shares
	value, err := r.request.RecoverValue(r.key, r.version.Ciphertext)
	require.NoError(t, err)
	require.Equal(t, testValue, string(value))
	for _, company := range r.Companies {
		_, err = r.request.RecoverValue(company.IssuerWrappingKey, r.version.Ciphertext)
		require.ErrorIs(t, err, ErrTooFewShares)
	}
}

func TestHolderServesOtherRequestsBesideRefusedOne(t *testing.T) {
	r := newFixture(t, 7).newRelease()
	holder, valid := r.newHolder(6), r.request.Record
	r.buildRequest(r.Companies[1].Operator)
	require.NoError(t, holder.ApplyPage(r.buildPage()))
	require.NoError(t, holder.ApplyPage(&wire.EscrowResult{Requests: []*wire.EscrowRequest{valid}}))
	writes, err := holder.ListWrites(r.members, r.now)
	require.ErrorContains(t, err, "does not allow requests")
	require.Len(t, writes, 1)

	writes, err = holder.ListWrites(r.members, r.now.Add(retryInterval-1))
	require.NoError(t, err)
	require.Empty(t, writes)
	writes, err = holder.ListWrites(r.members, r.now.Add(retryInterval))
	require.NoError(t, err)
	require.Len(t, writes, 1, "the catalog does not show the share yet")
}

func TestCheckReason(t *testing.T) {
	require.NoError(t, CheckReason("Restore 東京's service: \"urgent\""))
	tooLong := strings.Repeat("a", MaxReasonBytes+1)
	for _, reason := range []string{"", "  ", "a\nb", "\x1b[2J", "a\u202eb", "a\u2066b", "\xff", tooLong} {
		require.ErrorIs(t, CheckReason(reason), ErrInvalid, "%q", reason)
	}
}

func FuzzHolderPage(f *testing.F) {
	r := newFixture(f, 7).newRelease()
	f.Add(wire.Encode(r.buildPage()))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		page, holder := &wire.EscrowResult{}, r.newHolder(6)
		if wire.DecodeBounded(encoded, page) != nil || holder.ApplyPage(page) != nil {
			return
		}
		holder.Summarize(r.members, r.now)
		writes, _ := holder.ListWrites(r.members, r.now)
		for _, write := range writes {
			if write.GetShare() != nil {
				require.Equal(t, r.request.Body.GetID(), RequestID(write.RequestId), "a share for an unsigned request")
			}
		}
		for _, request := range holder.ListRequests() {
			_, err := request.RecoverValue(r.key, r.version.Ciphertext)
			require.Error(t, err)
		}
	})
}
