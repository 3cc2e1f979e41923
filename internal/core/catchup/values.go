package catchup

import (
	"slices"

	"github.com/rivenmoor/heptad/internal/wire"
)

// RequestValues replaces the previous RepairRequest (C7). It asks all members at once, whatever their windows hold:
// damage is mostly a single value, and execution may be waiting.
func (f *Fetcher) RequestValues(body *wire.RepairRequest) {
	f.requests.cancel(valuesRequest)
	message := &wire.PeerMessage{Body: &wire.PeerMessage_RepairRequest{RepairRequest: body}}
	for member, status := range f.Core.GetCountedStatuses() {
		if status != nil {
			f.sendRequest(&request{requestKey: requestKey{kind: valuesRequest, member: member, id: body.Id}}, message)
		}
	}
}

// AcceptValues reports whether response is the member's first to the latest RepairRequest.
func (f *Fetcher) AcceptValues(member int, response *wire.RepairResponse) bool {
	key := requestKey{kind: valuesRequest, member: member, id: response.GetId()}
	return f.acceptResponse(key, len(response.GetValues())) != nil
}

// IsAwaitingValues reports whether a response to the latest RepairRequest may still arrive in time.
func (f *Fetcher) IsAwaitingValues() bool {
	f.advanceRequests()
	return slices.ContainsFunc(f.requests.open, func(open *request) bool { return open.kind == valuesRequest })
}
