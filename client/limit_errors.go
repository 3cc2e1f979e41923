package client

import (
	"fmt"

	"github.com/rivenmoor/heptad/internal/wire"
)

// limitErrors names the limits that only the state machine can check. This package checks the others
// before it sends a request.
var limitErrors = map[wire.Code]error{
	wire.Code_CODE_LIMIT_EXCEEDED: fmt.Errorf("%w: the request or its result exceeds a limit of the message format", ErrInvalid),
	wire.Code_CODE_TOO_MUCH_WORK:  ErrTooMuchWork,
	wire.Code_CODE_TOO_MANY_PRINCIPALS: fmt.Errorf(
		"%w: a scope has at most %d grants and as many blocks; name a prefix of IDs instead", ErrInvalid, wire.MaxPrincipalCount),
	wire.Code_CODE_TOO_MANY_SELECTED_VERSIONS: fmt.Errorf("%w: a transaction names at most %d versions", ErrInvalid, wire.MaxSelectedVersionCount),
	wire.Code_CODE_TOO_MANY_RETAINED_VERSIONS: fmt.Errorf(
		"%w: the key has %d versions, which is the limit; only a put with the write permission prunes them, "+
			"down to the key's max_versions; a grant or an undo does not", ErrInvalid, wire.MaxVersionCount),
	wire.Code_CODE_TOO_MANY_METADATA_ENTRIES: fmt.Errorf("%w: a key has at most %d custom metadata entries", ErrInvalid, wire.MaxMetadataEntryCount),
	wire.Code_CODE_TOO_MANY_REVOCATIONS: fmt.Errorf("%w: the company's revocations fill their quota; revoke an ID from "+
		"`heptad workload list` or a CA, run `heptad company revoke-issued-before`, or have max_bytes raised",
		ErrQuotaExceeded),
	wire.Code_CODE_VOTERS_LAGGING:  errVotersLagging,
	wire.Code_CODE_SCOPE_NOT_EMPTY: fmt.Errorf("%w: it has a key, or a grant that is new or under a hold", ErrConflict),
	wire.Code_CODE_TOO_MANY_PROPOSALS: fmt.Errorf(
		"%w: a company has at most %d pending proposals; withdraw one", ErrInvalid, wire.MaxProposalsPerCompany),
}
