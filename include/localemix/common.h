/* Types that the client API (localemix.h) and the backend API (token.h) share.
 *
 * Conventions of both:
 * - A zero-initialized struct holds the defaults. Set only the fields that you need.
 * - Strings are null-terminated UTF-8. The library keeps no pointer that it is given.
 * - Struct layouts and constants are fixed within a major version. A later minor version may add
 *   functions, event types and reasons, so ignore values that you do not know. */

#ifndef LOCALEMIX_COMMON_H_
#define LOCALEMIX_COMMON_H_

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#if !defined(LOCALEMIX_EXPORTS)
#define LOCALEMIX_API
#elif defined(_WIN32)
#define LOCALEMIX_API __declspec(dllexport)
#else
#define LOCALEMIX_API __attribute__((visibility("default")))
#endif

#ifdef __cplusplus
extern "C" {
#endif

typedef int32_t localemix_result;
enum {
  LOCALEMIX_OK = 0,
  LOCALEMIX_INVALID_ARGUMENT = 1,
  LOCALEMIX_SYSTEM_ERROR = 2 /* No memory, thread or socket is available. */
};

/* Describes the calling thread's last failure, with the field and its value. The text is valid
 * until that thread's next failure. The two audio functions do not set it. */
LOCALEMIX_API const char* localemix_get_last_error(void);

typedef struct localemix_vector {
  float x, y, z;
} localemix_vector;

typedef int32_t localemix_axes;
enum {
  LOCALEMIX_AXES_NATIVE = 0, /* +x right, +y forward, +z up; metres. */
  LOCALEMIX_AXES_UNITY = 1,  /* +x right, +z forward, +y up; metres. */
  LOCALEMIX_AXES_UNREAL = 2, /* +y right, +x forward, +z up; centimetres. */
  LOCALEMIX_AXES_GODOT = 3   /* +x right, -z forward, +y up; metres. */
};

/* The game's coordinate system. Every position, velocity and speed of the API is in it. */
typedef struct localemix_coordinates {
  localemix_axes axes;
  float units_per_metre; /* 0 selects the unit of `axes`. */
} localemix_coordinates;

#ifdef __cplusplus
}
#endif

#endif /* LOCALEMIX_COMMON_H_ */
