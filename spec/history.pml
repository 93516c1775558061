/* Scopes, versions and histories, for queue.pml and chain.pml. */
#define WHOLE 0
#define KEY_A 1
#define KEY_B 2
#define EMPTY 3
#define dependsOn(later, earlier) (later != EMPTY && (later == WHOLE || earlier == WHOLE || later == earlier))
#define unite(a, b) ((a == b || b == EMPTY) -> a : (a == EMPTY -> b : WHOLE))

/* A version is its scope, plus REPLACED if it is not the original, or DROPPED. */
#define REPLACED 4
#define DROPPED 8
#define scopeOf(version) (version & 3)
/* A history is a list of (event, version) in base BASE. */
#define BASE 128
#define element(e, version) ((e + 1) * 16 + version)

inline keepDependencies(source, result, e) {
	rest = source; result = 0; weight = 1;
	do
	:: rest == 0 -> break
	:: else ->
		if
		:: !(rest & DROPPED) && dependsOn(scope[e], scopeOf(rest)) -> result = result + (rest % BASE) * weight; weight = weight * BASE
		:: else
		fi;
		rest = rest / BASE
	od
}
