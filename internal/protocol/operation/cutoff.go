package operation

import (
	"github.com/rivenmoor/heptad/internal/crypto/pki"
	"github.com/rivenmoor/heptad/internal/wire"
)

// GetCutoff returns the role and the time of a revocation that has exactly one cutoff and no target, or else "".
func GetCutoff(revoke *wire.Revoke) (role pki.Role, beforeS int64) {
	workloadsS, operatorsS := revoke.GetWorkloadsBeforeS(), revoke.GetOperatorsBeforeS()
	switch {
	case revoke.GetTarget() != nil || (workloadsS == 0) == (operatorsS == 0):
		return "", 0
	case workloadsS != 0:
		return pki.RoleWorkload, workloadsS
	default:
		return pki.RoleOperator, operatorsS
	}
}
