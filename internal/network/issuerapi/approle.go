package issuerapi

import (
	"context"
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/rivenmoor/heptad/internal/crypto/signature"
	"github.com/rivenmoor/heptad/internal/protocol/approle"
	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/wire"
)

// AppRoleCall is one AppRole request, which can be sent any number of times.
type AppRoleCall struct {
	Request *approle.Request
	// Credential is nil for an anonymous action.
	Credential *membership.Credential
	// Signer has the key that a login certifies.
	Signer signature.Signer
	// MayBeSent is set once an issuer may have received the request.
	MayBeSent atomic.Bool
}

// CallAppRole sends call only to an issuer that passes Config.CheckAdmission meanwhile, because it may hold a secret
// ID. The error is an *approle.Failure if the response has one. Certified is set only by a login.
func (c *Caller) CallAppRole(ctx context.Context, call *AppRoleCall) (*approle.Response, Certified, error) {
	encoded, err := json.Marshal(call.Request)
	if err != nil {
		return nil, Certified{}, fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	pending := pendingCall{credential: call.Credential, resultCount: 1, admissionTime: time.Now()}
	pending.loginSigner = call.Signer
	pending.buildMessage = func(channel Channel) *wire.IssuerCall {
		call.MayBeSent.Store(true)
		message := &wire.AppRoleCall{Request: encoded}
		if call.Signer != nil {
			message.CertificateRequest = buildCertificateRequest(channel, call.Signer)
		}
		return &wire.IssuerCall{Kind: &wire.IssuerCall_Approle{Approle: message}}
	}
	results, err := c.callAnyIssuer(ctx, pending)
	if err != nil {
		return nil, Certified{}, err
	}
	result, response := results[0].GetApprole(), &approle.Response{}
	switch {
	case json.Unmarshal(result.GetResponse(), response) != nil:
		return nil, Certified{}, fmt.Errorf("%w: the AppRole response is malformed", ErrUnavailable)
	case response.Failure != nil:
		return nil, Certified{}, response.Failure
	case call.Signer == nil:
		return response, Certified{}, nil
	}
	certified, err := decodeCertified(call.Signer, &wire.IssuerResult{Kind: &wire.IssuerResult_Chain{Chain: result.Chain}})
	return response, certified, err
}
