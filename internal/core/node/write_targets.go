package node

import (
	"cmp"
	"slices"
	"strings"

	"github.com/rivenmoor/heptad/internal/protocol/membership"
	"github.com/rivenmoor/heptad/internal/protocol/operation"
	"github.com/rivenmoor/heptad/internal/protocol/quorum"
	"github.com/rivenmoor/heptad/internal/wire"
)

// writeTarget is what one operation can change.
type writeTarget struct {
	deadlineNs int64
	// name is a key or a namespace with a trailing "/". It is empty for a company's or the cluster's records.
	name       string
	revocation *wire.Revoke
	// excludedMembers lose their admission, and by a removal their grants in any namespace.
	excludedMembers quorum.MemberSet
	// confirmsTrust reports a ConfirmTrust, which can change any access to and of a company that is not known here.
	confirmsTrust bool
}

// changesAnswer takes the result of listReadNames for query.
func (t writeTarget) changesAnswer(reader *membership.Identity, query *wire.Query, names []string) bool {
	// An audit log can record any write, and its reader starts at the head.
	isAuditHead := query.GetAudit() != nil && query.GetAudit().Selector == nil
	showsGrants := query.GetNamespace() != nil || query.GetGrantList() != nil || query.GetNamespaceList() != nil
	return isAuditHead || t.revokes(reader) || slices.ContainsFunc(names, t.overlaps) ||
		t.excludedMembers != 0 && showsGrants || t.confirmsTrust && len(names) > 0
}

func (t writeTarget) revokes(reader *membership.Identity) bool {
	if role, beforeS := operation.GetCutoff(t.revocation); role != "" { // The signer's company is not known here.
		return reader.Role == role && reader.FirstIssuedUnix < beforeS
	}
	return t.excludedMembers.Has(reader.Member) || t.revocation != nil && (t.revocation.GetId() == reader.ID ||
		slices.ContainsFunc(reader.Fingerprints, func(fingerprint wire.Digest) bool {
			return slices.Equal(fingerprint[:], t.revocation.GetFingerprint())
		}))
}

func (t writeTarget) overlaps(name string) bool {
	covers := func(prefix, other string) bool {
		return strings.HasSuffix(prefix, "/") && strings.HasPrefix(other, prefix)
	}
	return t.name == name || covers(t.name, name) || covers(name, t.name)
}

func listWriteTargets(block *operation.Block, members *membership.MemberList) (targets []writeTarget) {
	for _, request := range block.Requests {
		for _, write := range request.Writes {
			deadlineNs := write.Body.DeadlineNs
			var transaction wire.Transaction
			var command wire.MembershipCommand
			switch {
			case !request.IsMembershipCommand():
				_ = wire.DecodeBounded(write.Body.Transaction, &transaction) // Execution rejects what does not decode.
			case wire.DecodeBounded(write.Body.MembershipCommand, &command) == nil:
				if target, isVisible := getCommandTarget(&command, write.Body, members); isVisible {
					targets = append(targets, target)
				}
			}
			for _, entry := range transaction.Operations {
				if name, isVisible := getWrittenName(entry); isVisible {
					targets = append(targets, writeTarget{
						deadlineNs: deadlineNs, name: name, revocation: entry.GetRevoke(), confirmsTrust: entry.GetConfirmTrust() != nil,
					})
				}
			}
		}
	}
	return targets
}

// getCommandTarget takes the body that holds command. isVisible is false for a voter's rotation, which no read of a
// user shows.
func getCommandTarget(
	command *wire.MembershipCommand, body *wire.RequestBody, members *membership.MemberList,
) (target writeTarget, isVisible bool) {
	var change *wire.ClusterChange
	if encoded := command.GetApprove().GetChange(); len(encoded) <= wire.MaxClusterChangeBytes {
		change, _ = membership.DecodeChange(encoded) // Execution rejects what does not decode.
	}
	excludedCompany := cmp.Or(change.GetRemoveMember(), change.GetExpelMember(),
		change.GetReplaceRoot().GetMember().GetName())
	if command.GetInstallKeys() != nil {
		isCandidate := func(member *wire.Member) bool { return member.Standing == wire.Standing_STANDING_CANDIDATE }
		if !slices.ContainsFunc(members.Members, isCandidate) {
			return target, false
		}
		signer, err := members.VerifySigningChainAtIssuance(body.SignerChain)
		if err != nil || !members.IsCandidate(signer.Member) {
			return target, false
		}
		excludedCompany = members.Members[signer.Member].ReplacedCompany
	}
	target.deadlineNs = body.DeadlineNs
	if member := members.FindMember(excludedCompany); member >= 0 {
		target.excludedMembers.Add(member)
	}
	return target, true
}

// getWrittenName returns writeTarget.name. isVisible is false if no read of a user shows the operation.
func getWrittenName(entry *wire.Operation) (name string, isVisible bool) {
	if entry.GetCondition() != nil || entry.GetInstallDataKey() != nil || entry.GetRepairWraps() != nil {
		return "", false
	}
	scope := entry.GetCreateNamespace().GetNamespace() + entry.GetCreateScope().GetScope() +
		entry.GetDeleteScope().GetScope() + entry.GetSetGrant().GetNamespace() +
		entry.GetRemoveGrant().GetNamespace() + entry.GetSetBlock().GetNamespace()
	if scope != "" {
		return operation.ConvertToKeyOrPrefix(scope), true
	}
	return entry.GetPut().GetKey() + entry.GetDelete().GetKey() + entry.GetUndelete().GetKey() +
		entry.GetDestroy().GetKey() + entry.GetPurge().GetKey() + entry.GetUpdateMetadata().GetKey(), true
}

// listReadNames returns the keys and prefixes of a query, in the form of writeTarget.name.
func listReadNames(query *wire.Query) (names []string) {
	switch kind := query.GetKind().(type) {
	case *wire.Query_Get:
		return []string{kind.Get.GetKey()}
	case *wire.Query_MultiGet:
		for _, get := range kind.MultiGet.GetGets() {
			names = append(names, get.GetKey())
		}
	case *wire.Query_Metadata:
		return []string{kind.Metadata.GetKey()}
	case *wire.Query_List:
		return []string{kind.List.GetPrefix()}
	case *wire.Query_Changes:
		return []string{kind.Changes.GetKeyOrPrefix()}
	case *wire.Query_Namespace:
		return []string{operation.ConvertToKeyOrPrefix(kind.Namespace.GetNamespace())}
	case *wire.Query_GrantList:
		return []string{operation.ConvertToKeyOrPrefix(kind.GrantList.GetScope())}
	case *wire.Query_Permissions:
		return []string{operation.ConvertToKeyOrPrefix(kind.Permissions.GetName())}
	case *wire.Query_NamespaceList:
		return []string{kind.NamespaceList.GetCompany() + "/"}
	case *wire.Query_Membership, *wire.Query_Quota, *wire.Query_WorkloadList, *wire.Query_WrappingKeys,
		*wire.Query_HoldList, *wire.Query_Escrow:
		return []string{""}
	}
	return names
}
